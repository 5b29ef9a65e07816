# An origin's open files grew with the different clips in its queue

State: fixed

This remains of [a find](origin-file-limit-damage.md) of an independent model tester (core). With a limit of 160 files and 90 phones that request 90
different clips, no request is late any more. With a limit of 100, the longest wait was 20.1 s with 40 phones and 22.6 s with 90, against a deadline of
20 s. Before that fix it was 20.1 s with 40 phones, and 18.9 s with 90, of whose requests 5 were refused as `Unavailable`. Each figure is from one run.

**Cause.** A queued transfer kept its clip's file and its unlinked file of recovery pieces open, also after the clip's eviction. At the limit, the fetch
of a further clip waited for a descriptor.

**Fix.** Beyond the limit on open clips, a clip that a transfer holds keeps its slot, closes its files, and opens one for each read. Its recovery file is created
without a name, and gets one only then. A read without a free descriptor rejects the fetch, and is no damage. Keeping the slot also spares the next fetch of
that clip another encoding.

With a limit of 100, 90 phones and 90 clips of 1 MB, the origin logged "Too many open files" 1,001 times before the fix, and never after it (one run each). That
script had no late request either way; the tester's was not run again.

**Cost.** Those reads open a file. Without `O_TMPFILE` and `/proc`, a recovery file stays open. If a closed clip's file is deleted, its transfers are rejected, and
their phones ask again.

**Tests.** `open_files_do_not_grow_with_the_clips_of_queued_transfers` and `recovery_pieces_of_closed_clips_stay_readable_until_their_transfers_end` (xorcast-origin).
