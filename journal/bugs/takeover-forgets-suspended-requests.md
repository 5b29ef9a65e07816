# A takeover ends the reservation for suspended requests

State: fixed

Found by an independent model tester (core). The planner was killed 1 s into a suspension of 10 s. With peering off, its successor accepted 26 later requests instead of 9,
and 11 requests of phones that had never been suspended were late, by up to 5.1 s. With peering on, 22 suspended requests exceeded their bound by up to 1.1 s.

**Cause.** [`SilentRequests`](silent-requests-lose-capacity.md) was only in the old planner's memory, and `reserve_inherited_load` ends `tolerated_stall_s` and one fault gap after the takeover.
The new planner still took the requests back for 30 s.

**Fix.** After its warm-up, a planner reads the open requests that its cell has booked, or whose phones have a session in the cell. Those of phones that have not answered
become silent requests, each with all of its work. A resumption, a committed close or 30 s end the reservation.

**Not used.** Keeping the ledger's rate less that of the resumed requests. A rate is a maximum over deadlines, so the difference is not the missing requests' rate,
and it cannot tell a suspended request from one that has ended.

**Cost.** The estimate ignores progress, and also counts phones that have crashed silently ([measurements](other-cell-takes-suspended-capacity.md)).
Its first version [also counted those that had disconnected or moved](takeover-books-dead-requests.md).

**Limits.** Expired requests needed [another fix](late-takeover-ends-reservation.md). A planner that the phone
has no session with does not find a request that another cell has admitted.

**Tests**, seen failing without the fix. `next_planner_leaves_the_capacity_of_suspended_requests` (xorcast-planner) and
`reservation_outlasts_a_takeover_and_the_return_of_a_restarted_planner` (xorcast-control), beside which two tests check that ended requests hold nothing.
In one run of each build on real processes, 9 of 46 accepted requests were late before, and none of 28 after.
