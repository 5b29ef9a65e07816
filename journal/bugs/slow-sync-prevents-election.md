# With slow syncs, no leader was ever elected

State: fixed

A model tester delayed each `fsync` of the replicas by 400 ms, and restarted the leader. No leader was elected for the 60 s observed.

**Cause.** An election needs several syncs in sequence, but each campaign was replaced after a fixed 375 to 575 ms. From 1 s per sync, the request for a vote also timed out.

**Fix.** A change of its vote pauses a replica's campaigns until the term has a commit: for five times the duration of that sync, or for a backoff that doubles with each failed term, and at most for 20 s. A replica also reports progress while it works on another's request. [The decision](../replica-timeouts.md) has the alternatives.

**Tests.** `leader_is_elected_within_10_s_while_each_sync_takes_400_ms` and `cluster_commits_under_seeded_slowness_and_is_fast_after_it` in xorcast-raft.

**Cost.** None with fast disks, where the first pause is shorter than the earlier timeout. If a candidate crashes after a slow sync or after failed terms, its voters wait for the end of their pause.
