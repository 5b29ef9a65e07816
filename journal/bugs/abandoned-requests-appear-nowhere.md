# A fan who waited 15 s and left appeared nowhere

State: fixed

An independent model tester saw "Played 100%, Late 0, Refused 0" in a browser after such a request. 0.4.0 shows the same on real processes with paused origins.

**Cause.** A cancellation had a count, which only a metric showed, and no time. So the longest waits were exactly those that no startup time included.

**Fix.** The phone reports how long the fan had waited, at the start and in stalls, by the formula of the startup time. The dashboard has a figure, a count in each row and an alert,
`status` a line, and the metrics a histogram. `check` computes the same from playback.csv.

**Not used.** Counting abandoned requests in the played share. A swipe after 50 ms is no failure, any threshold would be arbitrary, and the share would no longer compare with earlier runs.
The alert has such a threshold: 1% of the accepted requests left after over 3 s.

**Limits.** The phone knows only when a request ends. A player of `/clips/{id}` has left 3 s earlier, and a download of a listed URL can continue without a reader.

**Tests.** `abandoned_request_reports_the_wait_for_its_start_and_in_its_stalls` (xorcast-phone-core), `abandoned_requests_appear_with_their_wait_in_the_figures_and_the_rows`
(xorcast-dashboard), `abandoned_request_counts_with_the_time_that_its_fan_has_waited` (xorcast-workload) and `status_counts_an_abandoned_request_with_its_wait` (system).
