# Overdue requests of slow phones make every cell refuse

State: open

An independent model tester (core) limited two phones to 20 kbit/s from the origins, on real processes, with 600 kB clips and a cap of 4 Mbit/s. Once their requests were due,
another cell refused 20 of 20 requests as `Overloaded`, with 5 to 19% of the cap in use. Without the limit, it refused none.

**Cause.** `get_origin_time_s` is at least 2 s, so a nearly due or overdue request books its whole remainder per 2 s, whatever its link carries.

**Attempts.** The origin serves rescues in deadline order, so with only a smaller booking, links that recover could take the cap and make new requests late.
A draft served overdue rescues last, and booked them over a whole deadline. It also demoted hash fetches, and was never compiled or measured.

**Test.** `overdue_requests_without_a_link_leave_the_origin_to_new_ones` (xorcast-planner) is expected to fail.

**Partial fix.** A request books at most what its [measured link](../links.md) carries (`overdue_requests_on_slow_links_leave_the_origin_to_new_ones`).
A link that delivers no byte yields no measurement, so the bug remains for phones that are cut off from the origins.

**At scale.** In [a run of 45 cells](../time-account.md), about 550 requests got stuck when their phones could open no connection. All cells then refused
all 5,746 requests from 10 to 30 s, with the buses nearly idle. That this bug was the cause is inferred from the timing.
