# Suspended apps block the move of a replica

State: open

An independent model tester (takeovers) found this regression of [an earlier fix](bug-move-stops-only-reachable-replica.md).

**Symptom.** With `replicas_per_phone = 2`, 5 of a cell's 8 apps are suspended, and replica 0 restarts. In `live`, `config move replica 1` then times out, and wrongly says that phones have failed to connect to replica 0. With the default connections, it takes restarts of both other replicas.

**Cause.** `find_unreached_replica` compares connection counts, and only replica 1 keeps the suspended apps' connections.

**Attempts.** None, for lack of time. Another threshold would worsen [the opposite error](bug-move-counts-dead-connections.md).

**Test.** `replica_with_every_running_phone_is_a_replacement_for_a_move` (net), expected to fail. It passes the measured counts to the decision and opens no connection, so a fix of the counts needs another test.
