# A real crowd of 100,000 has late requests, and gets far fewer originals than in the simulator

State: open.

**Found by** three runs on 117 to 129 hosts, which [time-account.md](../time-account.md#third-account) describes. They had 280 to 447 late or unfinished requests, 5 to 210 slow refusals, and 21 to 29 orders after an opt-out that no stall explains.

**Cause.** Partly starved hosts and [overloaded replicas](../replica-load.md). The rest is not known.

**Test.** None. Nobody has reproduced it on one machine.
