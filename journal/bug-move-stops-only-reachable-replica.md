# A move stopped the only replica that phones reached

State: fixed

**Finder.** An independent model tester (operator). 0.3.0 has the bug.

**Symptom.** With `replicas_per_phone = 2` and phones that could not reach replica 0, `config move replica 1` was permitted in `live`. Accepted requests took up to 84 s, and all later ones were refused.

**Cause.** A replica's replacements had to be ready and keep a majority, but nothing checked that phones reached them.

**Fix.** A replica's `/v1/node` has its phone count for each cell. A running replica moves only if, in every cell, another has at least half as many phones. Otherwise the move waits in `live`, and needs a time without open requests in the other phases. Totals would not do, because replicas serve different cells.

Restarts do not have this condition. A suspended phone does not reconnect to the replicas that have restarted, so it could stall the last one, and a restarted replica [retakes its cell](bug-restarted-planner-never-retakes-cell.md).

**Limits.** Counts do not identify phones, so up to half of a cell can still lose their only replica. A cut connection counts until the replica closes it, which [can take over 30 s](bug-move-counts-dead-connections.md). Equal counts cannot be required, because the samples are not simultaneous and phones come and go.

**Cost.** A move in `live` waits while most of a cell's phones have not reconnected to any other replica.

**Test.** `replica_that_most_phones_of_a_cell_do_not_reach_is_no_replacement_for_a_move` in xorcast-net.
