# A slow origin disk blocked the recovery from a power failure

State: fixed

A model tester delayed each sync of one origin by 1.1 s, with one replica down after a power failure. Nothing served for 90 s, and nothing named the origin.

**Cause.** A replica cancels `RaiseTimeline` after 1 s. That dropped the origin's handler between its write and the publication of its status, so every attempt wrote again.

**Fix.** The write and the publication are one task, which outlives the request, so a later poll sees the result at any speed of the disk. The wait has an obstacle, which `status` and the log show.

**Tests.** `timeline_is_raised_although_its_request_is_cancelled` in xorcast-archive, and `slow_archive_is_named_and_delays_a_recovery_without_one_replica_by_one_sync` in xorcast-raft. **Cost.** None.
