# A small cell refused requests for arrivals that could not come

State: fixed

A full CI run found it: `playback_continues_after_a_seek_before_the_download_ends` failed now and then with "the cell cannot deliver the clip
before the deadline".

**Cause.** The test's 22 phones make 20 requests in about a second. If the first second's arrivals committed before the last request, the
forecast continued them for `forecast_burst_s`, which f69ae85 had changed from 1 to 90. A trace of a failure shows 10 requests a second for
88.5 s, a bus that is 74% full, no load shedding, and a refusal by the price. It kept airtime for hundreds of requests from two idle phones.

**Fix.** The forecast ends when every phone of the cell has an open request, or `forecast_request_share` of them if that is above 1.
The video tests also have their burst of 1 s again.

**Cost.** None in the simulated reference venue and `unforecast`, with 3 cells. Overloaded cells of about 150 phones
serve from 3.5 points less to 0.7 more, one run each.

**Tests.** `requests_that_fit_the_bus_are_not_refused_for_arrivals_that_cannot_come` (xorcast-sim) served 15 to 18 of 20 without the fix.
`burst_ends_when_no_phone_is_idle` (xorcast-admission).
