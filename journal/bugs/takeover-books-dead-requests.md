# After a takeover, the requests of killed apps make an idle venue refuse for 30 s

State: fixed

Found by an independent model tester (delivery). Six apps were killed in turn, each with an accepted request, and then their planner crashed.
The idle venue refused 31 of 31 requests in the next 31 s, in both cells. The [fix for suspended requests](takeover-forgets-suspended-requests.md) had introduced it.

**Cause.** A new planner reserved capacity for every open request of its cell whose phone had not answered, also if the phone had disconnected or moved.
The former planner had given that capacity to later requests, so the sum had no bound, and the ledger passed it to every cell.

**Fix.** Each replica remembers the requesters that it has seen leave a cell, and reserves nothing for them. A restarted replica has seen none leave.
It reads the [committed releases](../committed-reservations.md), which have replaced the estimate that had the limits below.

**Not used.** Reserving only for phones with a session. A suspended phone cannot connect to a restarted replica, and would lose its capacity.

**Limits.** A restarted replica keeps whole requests until they cover the ledger's load, so in a busy cell it can keep some of killed apps.
The ledger hides silent work of less than about a quarter of the running work, which such a replica can drop. A suspended phone whose connection
to the successor has closed counts as having left.
With a crash 1 s after the last kill and a restart 1 s later, 4 of 11 real runs accepted 7 requests instead of 11. Probably the restarted replica found the last app in the stall reserve.

**Tests** in crates/xorcast-control/tests/control/suspensions.rs, seen failing without the fix: `new_planner_reserves_nothing_for_phones_that_have_disconnected`,
`load_of_phones_that_disconnect_at_a_takeover_ends_with_the_stall_reserve` and `restarted_planner_reserves_nothing_that_its_predecessor_has_released`.
A draft of the second expected free capacity 5 s after the fault, and failed with the fix too. That was inside the documented stall reserve:
a standby that has lost most phones waits 2 s to take over, and the ledger is empty after 5.5 s.
