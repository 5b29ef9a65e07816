# A takeover released the capacity of suspended phones that had once reconnected

State: fixed

An independent model tester (core) reset two phones' connections during an earlier request, later suspended them with uncached clips, and killed the planner.
Its successor accepted 20 further requests instead of 12, and a bystander was late. That needed `tolerated_cell_outages = 0`.

**Cause.** A phone that returned once made all of its later requests uncertain, as if its app had restarted. Other silent requests, which a successor counts as new, then covered the ledger's load alone.

**Fix.** Only the requests from before a phone's return are uncertain. It costs a timestamp for each such phone.

**Test.** `takeover_keeps_the_reservation_of_a_phone_that_reconnected_before_its_requests` in xorcast-control failed without the fix.
