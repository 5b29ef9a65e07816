# A move stops the only replica of half of a cell

State: fixed

This was a lead of an independent model tester, which a model developer reproduced.

**Symptom.** One of a cell's two phones reached only replica 1, and `config move replica 1` committed in `live`.

**Cause.** [The check](move-stops-only-reachable-replica.md) only required half as many connections at another replica.

**Fix.** It compares the IDs of the phones that [answer each replica](move-counts-dead-connections.md). The move waits in `live` if those that answer only the moved replica have an open request, or exceed 1% of their cell.

**Rejected.** Without that tolerance, one idle phone of 40,000 that is reconnecting, or that withholds an answer, would block every move.

**Cost.** Up to 1% of a cell can be without a replica until the moved one starts. One phone with an open request that answers no other replica delays the move; a stopped replica can always move.

**Tests.** The system test `only_replica_of_half_a_cell_does_not_move` failed without the fix. `few_reconnecting_phones_of_a_large_cell_block_a_move_only_with_an_open_request` (coordinator) covers the tolerance.
