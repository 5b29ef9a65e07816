# An origin at its file limit recorded intact clips as damaged

State: fixed

An independent model tester (core) ran origins with a limit of 160 files, while 90 phones requested 90 different clips. The origins logged 385 intact
files as damaged, reported them as missing, and copied them from each other. With a limit of 100, a request was late.

**Cause.** The files reserved for clips cover `max_open_clips`, but a queued transfer keeps an evicted clip open. `Library::open_file` recorded every
error except a missing file as damage, `EMFILE` too, and the repair needed further descriptors.

**Fix.** An open that fails with `EMFILE` or `ENFILE` closes the least recently used idle clip and is repeated. Without an idle clip, it waits until a
transfer or a connection has ended.

**Cost.** At the limit, the fetch of a further clip waits, and after 1 s is sent to another origin. The limit can still be reached, and a request can then be
late ([open](origin-queued-clip-files.md)).

**Test.** `origin_without_a_free_descriptor_records_no_damage` (xorcast, system), seen failing without the fix.
