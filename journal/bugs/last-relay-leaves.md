# Requests were late when a cell's last sharer left

State: fixed

An independent model tester (deadline) found it in the simulator: in cells with one or two sharers, 32 requests were late by up to 2.9 s.

**Cause.** Admission assumed that some phone survives to relay the origin's pieces, and that a cell with few sharers has already had its loss.

**Fix.** Where the tolerated loss leaves less than one of the present sharers, admission books a copy for each requester.

**Cost.** A cell of up to three sharers accepts only what the origin could send to each requester.

**Test.** `departure_of_the_last_relay_makes_no_request_late` (xorcast-sim); the workload was late without the fix.
