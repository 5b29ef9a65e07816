# A report that TCP retransmits after `phase placement` counts in the next match

State: fixed

An independent model tester (operator) cut six phones off for 6 s, and ended the match meanwhile. The next match had their 6 refusals. This is a remainder of [an earlier bug](delayed-report-in-next-match.md).

**Cause.** A request's time is the report's arrival minus its age, which omits the time in the network.

**Fix.** `ReportRequests` has a lower bound on the replicas' time at its transmission, from the latest `Announce` or `RepeatReports`. The arrival is the upper bound.
If the match's end lies between a request's bounds, the replica answers `RepeatReports` with its time, and the phone repeats the message.
A batch is wrapped in the new command `InMatch`, so it is rejected if its replica had not applied the match's end.

No exchange orders two events within one round trip. Each repetition therefore doubles a tolerance, from 10 ms, within which a request counts in the next match.

**Result.** On real processes, with six phones cut off for 6 s, the next match had 6 refusals before and has 0 now. Their six later requests count in it.

**Cost.** Up to 8 bytes per message. A phone without a recent time repeats a message after a match, which delays its reports by about 0.5 s.

**Tests.** `report_that_the_network_delays_does_not_count_in_the_next_match` (control) failed without the fix. See also
`batch_of_a_replica_that_has_not_applied_the_end_of_the_match_is_rejected`, and `repeated_report_has_the_replicas_time_and_a_tolerance_that_doubles` (phone-core).
