# A real crowd of 100,000 has late requests, and gets far fewer originals than in the simulator

State: open.

**Found by** three runs on 117 to 129 hosts, which [time-account.md](../time-account.md#third-account) describes. They had 280 to 447 late or unfinished requests, 5 to 210 slow refusals, and 21 to 29 orders after an opt-out that no stall explains.
[Two later runs](../time-account.md#results) had 413 and 162 late or unfinished requests, and no slow refusal.
With cheaper replicas and no starved host, [two runs](../time-account.md#results-on-replicas-of-4-cores) on 4 cores had none, and two with a power loss of the leader had 1 and 3.

**Cause.** Partly starved hosts and [overloaded replicas](../replica-load.md). The rest is not known.

**Test.** `accepted_requests_are_on_time_with_a_fifth_of_the_cpu_time` in crates/xorcast-sim/tests/planner_cpu.rs is expected to fail. It gives one simulated cell 0.02 cores instead of
the 0.1 that it needs: 6 of 375 requests are late, and 90% are refused. With 0.025 and 0.015 cores, 1 and 2 are late. The [real replicas](../overload.md) had 0.075 cores per cell, with which the model has no late request,
so the test may not show their cause. No test shows the unfinished requests, the slow refusals or the orders after an opt-out.
