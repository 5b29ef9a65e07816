# Poster reads made an accepted request late

State: fixed

An independent model tester (clients) found it on real processes. On a link of 3 Mbit/s, a request for 3 MB took 32 s instead of 8.5 s while the app scrolled a feed of 29 kB posters.

**Cause.** `Catalog::fetch_poster` did not yield to requests. An abandoned read also left the limit of 256 KiB in flight while its response was still in transit.

**Fix.** No poster is requested while `Phone::needs_downlink` holds: an accepted request has an open fetch, and its mean rate would not complete it in half of its time.
An overdue request and one without a reachable origin hold back no poster. An abandoned read counts against the limit until its response or its timeout.

| Link | Without poster reads | With them, before | With them, after |
| --- | --- | --- | --- |
| 3 Mbit/s | 8.5 s | 30.9 s | 10.4 s |
| 1.5 Mbit/s | 17.2 s | not measured | 17.3 s |

**Rejected.** Yielding to every open fetch would also stall the feed on a fast link.

**Cost.** A poster that is not stored waits for such a request: up to 3.8 s at 3 Mbit/s, and at most until each deadline. At 100 Mbit/s, with an origin of 10 Mbit/s, four posters took at most 50 ms before and after.
The posters that were requested earlier, at most 256 KiB, still arrive.

**Tests.** `request_needs_the_downlink_only_while_its_fetch_is_behind`, `poster_is_requested_only_after_the_downlink_is_free` and `abandoned_poster_counts_as_in_flight_until_its_response` failed without the fix.
