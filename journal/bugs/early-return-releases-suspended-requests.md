# After a takeover, phones that return early end the reservation of other suspended phones

State: fixed

An independent model tester (core) suspended 18 requesters of a partly delivered clip for 19 s, and two phones with 13 uncached requests for 27 s. A restarted standby took over.
After the 18 had returned, it accepted 16 requests instead of 7, and two of other phones took up to 22.5 s, with `tolerated_cell_outages = 0`.
The [limit on uncertain work](restart-releases-suspended-requests.md) had introduced it.

**Cause.** The limit is fitted to the ledger, which has the remaining work. A returning request lowered it by the work of a new request.

**Fix.** It lowers the limit by at most the deficit in its `Resume`.

**Cost.** What a request has received since the ledger's record stays in the limit, where a killed app's request can hold it until it expires.

**Test** in xorcast-control, seen failing without the fix: `partly_delivered_requests_that_return_leave_the_reservation_of_other_suspended_phones`.
In one run of each build on real processes, the successor accepted 15 requests before (longest wait 21.4 s) and 7 after (14.4 s).
