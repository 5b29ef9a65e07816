# Poster reads make an accepted request late

State: fixed

An independent model tester (clients) found it on real processes. On a link of 3 Mbit/s, a request for 3 MB took 32 s instead of 8.5 s while the app scrolled a feed of 29 kB posters.

**Cause.** `Catalog::fetch_poster` did not yield to requests.

**Failed attempt.** No poster was requested while `Phone::needs_downlink` held: an accepted request has an open fetch, and its mean rate would not complete it in half of its time. The request then took 10.4 s instead of 30.9 s.
An independent model tester (phones) found two regressions in plain use, so it was undone:

| Regression | With the attempt | Before it | Cause |
| --- | --- | --- | --- |
| The example fan page plays HLS at 0.76 Mbit/s over 4.5 Mbit/s, and the fan scrolls | 2.7 to 4.7 s played after 14 s | 14 s | Waiting poster reads presumably occupied the browser's 6 connections, so no segment was requested. |
| 12 phones on an unlimited link request clips from an origin of 10 Mbit/s | A poster took 3.3 s | 0.01 s | A fetch that is queued at the origin uses no downlink, but counted. |

Without it, the same scripts play 13.9 s and read each poster within 0.03 s. Another attempt must measure the link instead of the request's progress, and must not hold a browser's connections.

**Kept from it.** An abandoned read counts against the limit of 256 KiB in flight until its response or its timeout.

**Fix.** `phone/downlink.rs` divides the link. While a request is behind, posters get the measured rate less the pieces that are on order for deadlines, and at least a fifth of it.
An unmeasured link limits nothing, and a fast one has room, which avoids the second regression. Posters are paced and never stopped, which bounds the first. The testers' scripts were not run again.

**Tests.** `posters_leave_the_link_to_an_accepted_request` was the expected failure, and now has a measured link. A second case starts unmeasured. A link that the fetch never measures has no test, because it limits nothing by design. `posters_get_what_the_fetches_for_a_deadline_leave_of_the_measured_link` checks the rates,
and `abandoned_poster_counts_as_in_flight_until_its_response` the part that was kept.
