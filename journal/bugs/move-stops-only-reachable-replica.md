# A move stopped the only replica that phones reached

State: fixed

**Finder.** An independent model tester (operator). 0.3.0 has the bug.

**Symptom.** With `replicas_per_phone = 2` and phones that could not reach replica 0, `config move replica 1` was permitted in `live`. Accepted requests took up to 84 s, and all later ones were refused.

**Cause.** A replica's replacements had to be ready and keep a majority, but nothing checked that phones reached them.

**Fix.** A running replica moves only if its phones [answer another replica of their cell](move-ignores-half-of-a-cell.md). Otherwise the move waits in `live`, and needs a time without open requests in the other phases.

Restarts do not have this condition. A suspended phone does not reconnect to the replicas that have restarted, so it could stall the last one, and a restarted replica [retakes its cell](restarted-planner-never-retakes-cell.md).

**Failed attempt.** Comparing each cell's connection counts included [dead connections](move-counts-dead-connections.md) and [suspended apps](suspended-phones-block-move.md).

**Cost.** A move in `live` waits while a cell's phones have not reconnected to any other replica.

**Test.** `replica_that_phones_of_a_cell_do_not_reach_is_no_replacement_for_a_move` in xorcast-coordinator.
