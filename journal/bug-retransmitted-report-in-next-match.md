# A report that TCP retransmits after `phase placement` counts in the next match

State: open

An independent model tester (operator) cut six phones off for 6 s, and ended the match meanwhile. The next match had their 6 refusals. This is a remainder of [an earlier bug](bug-delayed-report-in-next-match.md).

**Cause.** A request's time is the report's arrival minus its age, which omits the time in the network.

**Options.** No fix was built. The message looks like that of a new request. The phone would have to state the time on a replica's clock, which it knows only as a lower bound, and not before it has reached a planner.

**Test.** `report_that_the_network_delays_does_not_count_in_the_next_match` (control) is expected to fail. A fix that changes the message must adapt it.
