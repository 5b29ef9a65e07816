# Another cell takes the origin capacity of suspended requests

State: fixed

Found by an independent model tester (core). With peering off, the requesters of one cell filled the origin and were suspended for 10 s. The phones of another cell
requested just before they returned, and 11 of those requests were late, by up to 4.6 s. No server failed. A suspension of 5 s had no such effect.

**Cause.** [`SilentRequests`](silent-requests-lose-capacity.md) was local to one planner. The load that the planner reported omitted them, so after 6 s the ledger showed an idle cell.
`absorb_suspension` still took the requests back, ahead of those that other cells had accepted meanwhile.

**Fix.** Each rate that a cell books or reports is the higher of two: that of its running requests, and 80% of that with all silent requests resumed.
Every cell tests the sum against 80% of the cap, so silent requests may use the whole cap, and the ledger needs no new field.

Three related gaps are closed too. A constant load expired in the ledger before it was reported again. A planner whose phones were all suspended reported nothing.
And such a planner runs no rounds, so it dropped a request at its deadline without a reservation.

**Cost** of this fix and those for [takeovers](takeover-forgets-suspended-requests.md) and [outages](resumed-requests-spend-outage-reserve.md) together.
Phones that crash silently now hold capacity of the whole venue for 30 s. Mean served shares of `xorcast workload stress --preset P --seed 5000000`:

| Preset | Seeds | Before | After |
| --- | --- | --- | --- |
| `random-pauses` | 300 | 72.74% | 72.33% |
| `random` | 200 | 84.74% | 84.71% |
| `random-crowds` | 100 | 59.81% | 59.83% |
| `random-combinations` | 100 | 61.92% | 61.93% |
| `random-unplaced` | 100 | 66.70% | 66.58% |
| `random-mixed` | 100 | 71.84% | 71.80% |

All seeds passed before. Afterwards `random-mixed` 5000013 had one request that was 0.5 s late, from [another bug](grant-pacing-delays-last-piece.md).
With 24 other scenario seeds of that workload, 2 were late before and 1 after, so these fixes did not cause it.

**Tests**, seen failing without the fix. `other_cell_leaves_the_capacity_of_suspended_requests` (xorcast-planner) and
`reservation_outlasts_the_deadline_in_a_cell_whose_phones_are_all_suspended` (xorcast-control).
In one run of each build on real processes, 9 of 45 accepted requests were late before, and none of 25 after.
