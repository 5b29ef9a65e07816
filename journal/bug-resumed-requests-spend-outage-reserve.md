# Requests that return from a suspension use the reserve for a cell outage

State: open

Found by an independent model tester (core). With `tolerated_cell_outages = 1`, the radio failed as the requesters of a full cell returned from a suspension of 10 s.
4 to 7 requests of other phones were late, by up to 1.8 s. Without the suspension, the longest wait was 12.9 s.

**Cause.** `check_silent_requests` tests only the nominal scenario, against the whole cap, so the reserve for an outage is booked twice.

**Fix to try.** Test the outage scenario too when outages are tolerated. A full reservation [has refused too much](bug-suspended-request-postponed.md), so the
served shares need a sweep of seeds. No fix has been attempted.

**Test.** `tolerated_outage_after_a_suspension_makes_no_request_late` (xorcast-planner) is expected to fail; in its cell, the late requests are resumed ones.
`tolerated_outage_makes_no_request_late` is its control.
