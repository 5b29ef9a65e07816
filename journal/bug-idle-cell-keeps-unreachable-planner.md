# An idle cell gets no new clip while its phones cannot reach its planner

State: open

An independent model tester (core) cut replica 0 from all phones, but not from the servers, in a match without requests. After 90 s, no phone had a new clip. 0.3.0 has the bug too. No request is late, and a request causes the takeover.

## Cause

Only a request calls `expect_reply`, so an unanswered `FillReport::Demand` causes no `PlannerUnresponsive`. Demands go only to the announced planner.

## Options

No fix was built. These were considered:

- Expect a reply to each demand. A busy cell polls nobody, so this needs a new acknowledgment.
- Report the planner while a demand is open and the phone has no connection to it. The reports would have no end while the standbys are overloaded. After an outage, phones reconnect up to 20 s apart, so they would also replace working planners. Both could make accepted requests late, and there was no time to measure that in a large venue.

## Test

`phone::fill_changes::phone_that_reaches_only_standbys_gets_a_clip_of_an_idle_match` in the system tests is expected to fail.
