# Stalled storage blocks a phone, so frames follow an opt-out and decisions are late

State: open

An independent model tester (consent) stalled the file system of a phone's data directory.
- With stalled reads, 2 to 4 frames left after each of 4 opt-outs, when the stall ended.
- With an upload budget and stalled writes, 1.0 MB of frames left 10 s after `peering off`.
- With all operations stalled, requests had no decision for up to 24 s.

**Cause.** `xorcast phone` has one runtime thread, and these calls block it:
- `build_frames` reads pieces, under the delivery lock.
- With a budget, the radio's task stores the upload count before each transmission.
- A change of a setting checks the data directory.

When the call returns, its frames leave before the opt-out is read, whatever their age. Each change of a setting also takes a thread of the blocking pool until
its write ends, so about 512 changes during one stall stop the console's input and the jobs.

**Insufficient change.** The directory monitor now polls on another thread. With and without that change, 3 of 3 runs had decisions after up to 24 s, and an accepted request took 28 s.
The runtime's thread waited on a futex, probably a lock held across file access, which has not been identified.

**Failed attempt.** A `TransmitQueue` held the frames while another thread stored their count, and dropped new ones after 1 s. It was undone as worse than the bug:
- The phone kept its lease, so the planner kept ordering it. With 7 of 12 sharers stalled, 5 of 12 runs had 7 to 22 late requests, against 0 of 7 runs before. A blocked phone loses its lease.
- Dropped frames were counted. A phone sent 1.0 MB and exhausted a budget of 8 MB.

Left to try: read and write on another thread, end the lease during a stall, and discard old frames without counting them.

**Tests.** These tests in xorcast-phone's `driver::radio::tests` hold the settings' write lock, and are expected to fail:
`opt_out_during_a_stalled_settings_write_discards_the_waiting_frames`, `frames_that_wait_longer_than_a_lease_are_discarded` (the cause of the frames after `peering off`) and
`request_is_decided_during_a_stalled_settings_write`. Stalled reads, that lock, the directory checks and the 512 changes have no test.
