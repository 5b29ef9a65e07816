# Departing phones kept a cell on its standby without a limit

State: fixed

An independent model tester (phones) suspected it from the code. It was reproduced in process, and not on real processes.

**Cause.** A regression of [the rule that a move back needs every phone](move-back-strands-phones.md), which compares the counts of two replicas.
A `Probe` ends the preferred replica's connection to a phone that has left silently within 12 s, while the standby's idle one lasts for over 120 s.
With such a departure every two minutes, the standby always counted more phones, so the replicas' load stayed uneven. One suspended or lying phone had the same effect.

**Fix.** The rule ends 3 minutes after the takeover. The next probe, at most 64 s later, needs only 90% of the phones.

**Cost.** A phone that still cannot reach the preferred replica then causes another takeover with its next request, which waits for up to 2 s.
If the cell's default planner is down, the move back restarts the 30 s in which such a phone is ignored.

**Tests.** `cell_moves_back_although_its_standby_always_counts_a_departed_phone` and `reporter_reverts_a_late_move_back_with_one_request` failed without the fix.
On real processes, a phone that was cut off from replica 0 completed all 54 requests in 270 s, each within 2.4 s. That run did not record which replica planned.
