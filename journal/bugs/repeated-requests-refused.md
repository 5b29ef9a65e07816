# A successor refuses repeated requests that the former planner has booked without sharers

State: fixed

An independent model tester (takeovers) dropped a planner's packets to the phones and sent 20 requests in its idle cell. The successor accepted 1 to 5 of them.
The cell accepts 10 or 11 without a fault, and 9 or 10 if both directions are dropped, so that nothing is booked. [The earlier fix](refused-request-stays-open.md) was tested with peering off.

**Cause.** No phone receives the former planner's poll for sharers, so it books the requests at the origin. The successor has sharers, so `release_repeated_requests`
estimates the same requests on the bus. `InheritedLoad` subtracts bus and origin rates separately, and keeps nearly the whole origin rate reserved
for `tolerated_stall_s + FAULT_GAP_S`, which is 2.1 s in the test.

In the test, the former planner books 115 of 160 requests, with 19.8 MB/s at the origin and 0.02 MB/s on the bus. The successor accepts 72, and the ledger still has 19.3 MB/s at the origin.
It accepts all 160 if nothing was booked, if the former planner had its sharers, or if the phones wait 3 s to repeat. The ledger of the tester's real processes was not inspected.

**A related case.** Only `admit_held_requests` releases the load, at the end of a warm-up or a poll. With peering off, the successor accepted none of the same requests
if they arrived 300 ms after its announcement, and 119 if they arrived at once.

**Fix.** The successor keeps the work of all repeated requests, whenever they arrive, and subtracts it together with that of the resumed ones. Their work on the bus also
releases the origin rate, as far as the ledger's outage rate, which counts all work, shows that no other work is missing.

**Not used.** Subtracting each request's own booking. A booking is the cell's total, not one request's addition.

**Limit.** Requests that are repeated one by one compete with the load of those that have not arrived, so a full origin can refuse some.

**Wrong guess.** That refused requests stay open, because the test had 148 open and 72 accepted. Its scripted phones omit the `Close` that real ones send after such a refusal.
`repeated_requests_that_the_successor_refuses_end_with_their_closes` passes without the fix, and no request stayed open on real processes.

**Tests** in xorcast-control, seen failing without the fix: `successor_accepts_repeated_requests_that_were_booked_without_sharers`, `requests_that_are_repeated_after_the_warm_up_use_their_booked_capacity`
and `repeated_requests_leave_the_inherited_load_of_other_requests`. In one run of each build on real processes, the successor accepted 4 of 20 before and 12 after, as without a fault.
