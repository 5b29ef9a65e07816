# A takeover ends the reservation for suspended requests

State: open

Found by an independent model tester (core). The planner was killed 1 s into a suspension of 10 s. With peering off, its successor accepted 26 later requests instead of 9,
and 11 requests of phones that had never been suspended were late, by up to 5.1 s. With peering on, 22 suspended requests exceeded their bound by up to 1.1 s.

**Cause.** [`SilentRequests`](bug-silent-requests-lose-capacity.md) is only in the old planner's memory, and `reserve_inherited_load` ends `tolerated_stall_s` and one fault gap after the takeover.
The new planner still takes the requests back for 30 s. From reading the code, every change of planner has this effect.

**Fix to try.** Once [the ledger has the silent load](bug-other-cell-takes-suspended-capacity.md), keep the inherited load that no resumed request uses in the
nominal scenario for `MAX_BRIEF_SUSPENSION`. Requests that ended during the takeover must be subtracted, or each takeover refuses too much for 30 s.
No fix has been attempted: it needs a sweep of seeds.

**Test.** `next_planner_leaves_the_capacity_of_suspended_requests` (xorcast-planner) is expected to fail. `same_planner_leaves_the_capacity_of_suspended_requests` is its control.
