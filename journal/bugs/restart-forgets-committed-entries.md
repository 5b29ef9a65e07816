# A replica that restarted without a majority accepted revoked tokens

State: fixed

An independent model tester compared the code with openraft's contracts. After a restart, a replica had only its last snapshot until a leader told it what was committed,
and it answered status and metrics requests from that state.

**Cause.** `save_committed` was not implemented, and nothing waited for the recovery instead.

**Fix.** The replica saves the committed position, and applies its log up to there before its API answers. The position goes to a file without a sync, and into the database's next transaction
([timelines.md](../timelines.md)). So a power failure can lose the commits since the last append, as if the replica had missed the last heartbeat.

**Tests.** `recovery::replica_that_restarts_without_a_majority_rejects_a_revoked_token`, and `committed_position_survives_a_restart_and_with_the_next_sync_a_power_failure` in `xorcast-raft`.
