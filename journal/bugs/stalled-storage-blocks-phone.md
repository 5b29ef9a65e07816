# Stalled storage blocked a phone, so frames followed an opt-out and decisions were late

State: fixed

An independent model tester (consent) stalled the file system of a phone's data directory.
- With stalled reads, 2 to 4 frames left after each of 4 opt-outs, when the stall ended.
- With an upload budget and stalled writes, 1.0 MB of frames left 10 s after `peering off`.
- With all operations stalled, requests had no decision for up to 24 s.

**Cause.** The runtime's only thread read pieces, created, read and wrote the downloads' files, stored the upload count, and checked the data directory.
A job or a scrub also held the cache's index lock during a read, and each acceptance locks the index for writing. The runtime's thread therefore waited on a futex
while a job waited in `preadv`. Each change of a setting took a thread of the blocking pool until its write ended.

**Failed attempts.** Polling the directory on another thread was not enough. A queue that held frames for the upload count was undone: the phone kept its lease,
so with 7 of 12 sharers stalled, 5 of 12 runs had 7 to 22 late requests. It also counted dropped frames, and a phone that sent 1.0 MB exhausted a budget of 8 MB.

**Fix.**
- A state machine's read that misses the page cache, and a file's creation, run on another thread. The state machine waits for at most 0.2 s, and not again until that operation has returned.
- Its writes are queued on the heap. The gateway's reads and the settings use other threads, and no cache lock is held during a file access.
- A read or a write of the upload count that times out ends the lease, for at least 1 s and until it returns. The waiting frames are discarded and subtracted from the count, as at an opt-out.

Real processes, with `bindfs` stopped:

| Case | Before | After |
| --- | --- | --- |
| Frames after an opt-out; after `peering off` | 1; 240 | 0; 0 |
| Decision during a stall of 17.5 s | 17.5 s | At most 2.8 s |
| 7 of 12 sharers stalled, 6 runs: late requests; slowest | 0; 15.1 s | 0; 14.7 s |
| Their counted bytes per sent byte | Up to 1.226 | 1.001, like the others' |

**Cost.** An opt-out or a decision can still wait 0.2 s. A download stays on the heap while its writes stall, and loses the XOR frames whose other terms it cannot read.
Only Linux can read the page cache without waiting, so elsewhere each read of a state machine costs two thread switches. Their CPU time was not measured.

**Tests.** In xorcast-phone, those of `driver::radio::tests`, `stalled_file_blocks_no_state_machine_or_reader_and_loses_no_write` and `consecutive_slow_operations_share_one_timeout`.
