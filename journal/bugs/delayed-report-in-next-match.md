# A report that arrived after `phase placement` counted in the next match

State: fixed

Suspected by an independent model tester, and reproduced in the state machine: a request is accepted in one match, and its phone's report
that it was late counts in the totals of the next.

**Cause.** A report had neither a time nor a match number, so it counted in the match in which it committed.

**Fix.** Each transmission of a report has its request's age, and the write that ends a match has its proposer's time. An earlier request counts only in
the replica's totals over all matches.

The age omits the message's own time in the network, which [a later fix](retransmitted-report-in-next-match.md) bounds.

**Cost.** Up to 5 bytes per report, and 9 in the log. The ended match's history does not get the report.

**Tests.** crates/xorcast-control/tests/control/delayed_reports.rs, which was the expected failure, and
`each_transmission_of_a_report_has_the_age_of_its_request` in crates/xorcast-phone-core.
