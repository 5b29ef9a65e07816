# Shortly after a partition, a move stops the only replica that phones reach

State: open

An independent model tester (takeovers) found this gap in [an earlier fix](bug-move-stops-only-reachable-replica.md).

**Symptom.** With `replicas_per_phone = 2` and all 8 phones cut from replica 0, `config move replica 1` commits up to 30 s after the cut, and is refused after 45 s. While the moved replica is not started, accepted requests take 39 s or more, and later ones are refused.

**Cause.** The phone counts include dead connections. The 12 s `USER_TIMEOUT` starts only when the replica sends on a connection, and `SERVER_KEEPALIVE` is 120 s.

**Attempts.** None, for lack of time. Counting the phones that answer a probe of each replica could fix this and [the opposite error](bug-suspended-phones-block-move.md).

**Test.** `replica_with_only_dead_connections_is_no_replacement_for_a_move` (net), expected to fail. It passes the measured counts to the decision and opens no connection, so a fix of the counts needs another test.
