# An origin's open files grow with the different clips in its queue

State: open

This remains of [a find](bug-origin-file-limit-damage.md) of an independent model tester (core). With a limit of 160 files and 90 phones that request 90
different clips, no request is late any more. With a limit of 100, the longest wait was 20.1 s with 40 phones and 22.6 s with 90, against a deadline of
20 s. Before that fix it was 20.1 s with 40 phones, and 18.9 s with 90, of whose requests 5 were refused as `Unavailable`. Each figure is from one run.

**Cause.** A queued transfer keeps its clip's file and its unlinked file of recovery pieces open, also after the clip's eviction. At the limit, the fetch
of a further clip waits for a descriptor.

**Fix.** None has been tried. An evicted clip could open its files for each read, which needs named recovery files, and reads that tell a missing
descriptor from damage. The systemd unit's limit of 262,144 avoids the bug.

**Test.** `open_files_do_not_grow_with_the_clips_of_queued_transfers` (xorcast-origin), expected to fail.
