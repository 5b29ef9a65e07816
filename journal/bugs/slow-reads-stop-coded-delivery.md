# Slow reads counted as a stall, so coded delivery stopped and requests were late

State: fixed

An independent model tester (phone storage) found this regression of [the limit on waits for storage](stalled-storage-blocks-phone.md).

**Cause.** Consecutive reads of a state machine share one timeout of 0.2 s. An order or a batch of frames with many short reads exceeded it. The phone then discarded its frames and paused sharing.

**Failed attempt.** With a timeout for each read, a whole order blocked the phone again, and its frames followed an opt-out.

**Fix.** The pieces that the page cache lacks are read on another thread before the state machine gets the order or the frames. Each such read has its own timeout.
An order that has waited longer than a lease pauses sharing.

Real processes, with 12 sharers, 6 requests and 35 ms per read:

| | Slowest request | XOR bytes | Last frame after an opt-out |
| --- | --- | --- | --- |
| No limit (b5d7297) | 14.6 s | 8.3 MB | 2.6 s |
| Shared timeout | 29.7 s | 0.5 MB | 0.1 s |
| Timeout for each read | 14.8 s | 8.3 MB | 1.2 s |
| Read-ahead | 13.6 and 14.4 s | 8.4 and 8.1 MB | None |

**Cost.** Each cached term takes one more system call. Where the page cache cannot be probed, as on FUSE or outside Linux, it is read twice. The CPU time was not measured.
Storage without a page cache gains nothing, and the files of completed clips are not read ahead.

**Test.** `order_with_many_slow_reads_is_sent` in xorcast-phone. Only the tester's script covers received frames.
