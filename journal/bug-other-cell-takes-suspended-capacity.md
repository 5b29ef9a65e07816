# Another cell takes the origin capacity of suspended requests

State: open

Found by an independent model tester (core). With peering off, the requesters of one cell filled the origin and were suspended for 10 s. The phones of another cell
requested just before they returned, and 11 of those requests were late, by up to 4.6 s. No server failed. A suspension of 5 s had no such effect.

**Cause.** [`SilentRequests`](bug-silent-requests-lose-capacity.md) is local to one planner. The load that the planner reports omits them, so after 6 s the ledger shows an idle cell.
`absorb_suspension` still takes the requests back, ahead of those that other cells have accepted meanwhile.

**Fix to try.** Add the silent requests' demands to the nominal scenario of the `CellLoad` that `measure_load` reports. No fix has been attempted: it changes
what every cell admits, and needs a sweep of seeds.

**Test.** `other_cell_leaves_the_capacity_of_suspended_requests` (xorcast-planner) is expected to fail. `own_cell_leaves_the_capacity_of_suspended_requests` is its control.
