# An overloaded standby took cells from healthy planners

**Found by** the [runs with 100,000 phones](../time-account.md#sixth-account-halving-a-replicas-cost). Replica 0, the leader, took cells 64, 48, 16 and 8 at the same seconds of two runs on different hosts.
On 4 cores it was the only replica that stayed overloaded, and ended with 24 cells and 19,900 files. From 20 to 30 s, its own cells refused 62% of their requests.

**Cause.** Reports of a single phone replace a planner that other phones answer, if they last 1 s. The rule spared an overloaded planner, but never asked whether the standby has room.
The workload's fans move into every eighth cell, and with five replicas, replica 0 is the planner or the standby of all of those.

**Fix.** An overloaded standby ignores the reports of one or two phones about a planner that others answer. The first version ignored any number, and a model reviewer
showed that one answering phone could then keep a planner that had lost all others.

**Cost.** While the standby is overloaded, a phone that alone cannot reach the planner of a busy cell is refused, or finishes from an origin.

**Test.** `overloaded_standby_replaces_an_answered_planner_only_for_a_quorum_of_phones`.

**Open, without a test: the reports themselves.** The same times in both runs show that the workload causes them. They probably come from a distant phone that moves and requests, and that reaches the standby over
its old cell's connection while its handshake with the new planner takes several round trips. A phone with a round trip of 521 ms did so 2.3 s before cell 48 moved. A standby with room still takes such a cell.
