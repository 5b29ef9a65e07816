# Overdue requests of slow phones make every cell refuse

State: fixed

An independent model tester (core) limited two phones to 20 kbit/s from the origins, on real processes, with 600 kB clips and a cap of 4 Mbit/s. Once their requests were due,
another cell refused 20 of 20 requests as `Overloaded`, with 5 to 19% of the cap in use. Without the limit, it refused none.

In [a run of 45 cells](../time-account.md), about 550 requests got stuck when their phones could open no connection. All cells then refused
all 5,746 requests from 10 to 30 s, with the buses nearly idle. That this bug was the cause is inferred from the timing.

**Cause.** A request booked its remainder divided by its time, which is at least 2 s. One that received nothing therefore booked seven times its admitted rate from its deadline on, without an end.
Limiting the booking to the [measured link](../links.md) did not help a link that delivers no byte, and so yields no measurement.

**Fix.** The origin serves in deadline order, so a new request depends only on the amount of work ahead of it, not on how soon that work is due.

| Request | Books | At the origin |
| --- | --- | --- |
| Its phone reports, and no grant for it, to any phone, has delivered a piece for 2 s | Its remainder over the time that it had at its admission | Keeps its rank |
| Overdue by 1 s, and receiving | The same | After all other rescues, before preemptible grants |
| Overdue, and no piece for 2 s | Nothing, also on the bus | The same |

The lower rank is what makes the missing booking safe when many links recover at once. Overdue requests still get the fifth of the cap that admission never books.

**Rejected.** Counting a silent phone as stalled lowered the reservation of a suspended one, unlike that of its next planner. Postponing such a request, as after a suspension, only repeats the growth before each new deadline. An earlier draft also demoted hash fetches, which keep their rank.

**Tests.** `overdue_requests_without_a_link_leave_the_origin_to_new_ones` and its two neighbors (xorcast-planner); `overdue_request_waits_for_the_other_rescues` (xorcast-origin-core).
