# Suspended apps block the move of a replica

State: fixed

An independent model tester (takeovers) found this regression of [an earlier fix](move-stops-only-reachable-replica.md).

**Symptom.** With `replicas_per_phone = 2`, 5 of a cell's 8 apps are suspended, and replica 0 restarts. In `live`, `config move replica 1` then times out, and wrongly says that phones have failed to connect to replica 0. With the default connections, it takes restarts of both other replicas.

**Cause.** `find_unreached_replica` compared connection counts, and only replica 1 kept the suspended apps' connections.

**Fix.** Only the phones that [answer a ping](move-counts-dead-connections.md) count.

**Cost.** A suspended app [seldom delays a move](move-ignores-paused-phones.md), even if it could reach no other replica.

**Test.** The system test `replica_with_every_running_phone_is_a_replacement_for_a_move` failed without the fix.
