# A successor refuses repeated requests that the former planner has booked without sharers

State: open

An independent model tester (takeovers) dropped a planner's packets to the phones and sent 20 requests in its idle cell. The successor accepted 1 to 5 of them.
The cell accepts 10 or 11 without a fault, and 9 or 10 if both directions are dropped, so that nothing is booked. [The earlier fix](bug-refused-request-stays-open.md) was tested with peering off.

**Cause.** No phone receives the former planner's poll for sharers, so it books the requests at the origin. The successor has sharers, so `release_repeated_requests`
estimates the same requests on the bus. `InheritedLoad` subtracts bus and origin rates separately, and keeps nearly the whole origin rate reserved
for `tolerated_stall_s + FAULT_GAP_S`, which is 2.1 s in the test.

In the test, the former planner books 115 of 160 requests, with 19.8 MB/s at the origin and 0.02 MB/s on the bus. The successor accepts 72, and the ledger still has 19.3 MB/s at the origin.
It accepts all 160 if nothing was booked, if the former planner had its sharers, or if the phones wait 3 s to repeat. The ledger of the tester's real processes was not inspected.

**A related case.** Only `admit_held_requests` releases the load, at the end of a warm-up or a poll. With peering off, the successor accepted none of the same requests
if they arrived 300 ms after its announcement, and 119 if they arrived at once. No test covers this case.

**Failed reproduction.** Peering with lower bus and origin rates does not show the bug if the former planner merely stops after its commits.

**Left to try.** Subtracting the rates that each repeated request has booked instead of a new estimate, whenever it arrives. No fix was attempted.

**Test.** `successor_accepts_repeated_requests_that_were_booked_without_sharers` in xorcast-control is expected to fail. Its control, the same takeover without a booking, must pass first.
