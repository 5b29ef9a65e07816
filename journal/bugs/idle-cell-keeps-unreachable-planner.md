# An idle cell got no new clip while its phones could not reach its planner

State: fixed

An independent model tester (core) cut replica 0 from all phones, but not from the servers, in a match without requests. After 90 s, no phone had a new clip. 0.3.0 has the bug too. No request was late, because a request causes the takeover.

**Cause.** Only a request calls `expect_reply`, so an unanswered `FillReport::Demand` causes no `PlannerUnresponsive`. Demands go only to the announced planner.

**Fix.** Such a phone fills from the origin, as one without a radio does. The cell still moves only at its first request.

- A phone with missing pieces that has reached only standbys for 5 s uses the origin until it reaches its planner.
- A standby answers a demand with `UseOrigin` once another replica has planned for 4 s. Only a phone that has missed that epoch, and takes the standby for its planner, obeys.

| Real processes, one run each: phones of 20 with the new clip | Before, after 43 s | After |
| --- | --- | --- |
| All are cut from replica 0 | 0 | 20 in 11 s |
| 15 are cut, and their planner restarts, with `replicas_per_phone = 2` | 5 | 20 in 5 s |

**Rejected without a trial.** Reporting the planner while a demand is open. After an outage, phones reconnect up to 20 s apart, so the reports would replace working planners, which could make accepted requests late.

**Cost.** The origin sends each such phone its own pieces, at the lowest priority and under the cap. That includes phones that reconnect to a standby 5 s before their planner.

**Tests.** `phone_that_reaches_only_standbys_gets_a_clip_of_an_idle_match` (system), which failed without the fix, `phone_fills_from_the_origin_only_after_5_s_without_its_planner` (xorcast-phone-core)
and `former_planner_answers_a_demand_with_use_origin_after_the_announcement_of_its_successor` (xorcast-control).
