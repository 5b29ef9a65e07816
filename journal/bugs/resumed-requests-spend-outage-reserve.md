# Requests that return from a suspension use the reserve for a cell outage

State: fixed

Found by an independent model tester (core). With `tolerated_cell_outages = 1`, the radio failed as the requesters of a full cell returned from a suspension of 10 s.
4 to 7 requests of other phones were late, by up to 1.8 s. Without the suspension, the longest wait was 12.9 s.

**Cause.** Admission tested the silent requests only in the nominal scenario, so the reserves for an outage, a sharer loss and moves were booked twice.

**Fix.** It tests them in every scenario. They may use the whole cap and the time of two takeovers, because a full reservation [has refused too much](suspended-request-postponed.md).
A returning request also keeps its first deadline only if that leaves the capacity of those that are still silent.

**Cost.** About half a point of the served share in `random-pauses` ([measurements](other-cell-takes-suspended-capacity.md)).

**Test.** `tolerated_outage_after_a_suspension_makes_no_request_late` (xorcast-planner), seen failing without the fix.
In one run of each build on real processes, 6 of 44 accepted requests were late before, and none of 30 after.
