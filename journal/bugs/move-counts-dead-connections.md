# Shortly after a partition, a move stops the only replica that phones reach

State: fixed

An independent model tester (takeovers) found this gap in [an earlier fix](move-stops-only-reachable-replica.md).

**Symptom.** With `replicas_per_phone = 2` and all 8 phones cut from replica 0, `config move replica 1` commits up to 30 s after the cut, and is refused after 45 s. While the moved replica is not started, accepted requests take 39 s or more, and later ones are refused.

**Cause.** The phone counts included dead connections. The 12 s `USER_TIMEOUT` starts only when the replica sends on a connection, and `SERVER_KEEPALIVE` is 120 s.

**Fix.** Before the move of a running replica, every replica sends `Ping` to all its phones, and reports those that answer within 3 s and four round trips. The decision [compares these sets](move-ignores-half-of-a-cell.md).

**Cost.** Two more messages in the protocol. Each attempt sends one on every connection, at up to 10,000 per second and replica, and takes 3 s more if a phone does not answer.

**Test.** The system test `replica_with_only_dead_connections_is_no_replacement_for_a_move` failed without the fix.
