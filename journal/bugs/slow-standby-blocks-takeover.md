# A replica's slow link blocked every takeover that phones asked for

State: fixed

An independent model tester (core) gave a replica without cells a round trip of 260 ms, and cut another one's phones off. No standby took the cell
for the 21 s of the partition. 8 requests were late, by up to 7.6 s, and new ones were `Unavailable`.

**Cause.** Any peer's delayed heartbeat counted as congestion for every cell, and congestion made a standby ignore `PlannerUnresponsive` without a limit.

**Fix.** Only the heartbeats of the cell's planner count. Even then, reports that last 1.5 s replace a planner that no phone answers.

**Cost.** It weakens the guard against [takeover storms](../takeover-storm.md), which has not been run again at that scale. A planner that is overloaded, or
congested and still answered, keeps its cell as before, and the backoff between takeovers is unchanged.

**Tests** (xorcast-control), seen failing without the fix. `slow_link_of_a_third_replica_delays_no_takeover` and
`congestion_protects_a_planner_that_no_phone_answers_for_1500_ms`. The tester's script passes.
