# A takeover storm at 40,000 phones

## Problem

The first run with 40,000 phone processes and no fault served 87.0%, with none late. In the second, the leader's machine lost power at the peak and 10% of the phones were killed. It served 53.2%, and 2,716 requests were late. The simulator and 27 fault scenarios on one machine had all passed, because neither limits a replica's packet rate.

The logs showed a correct takeover, and 0.9 s later every replica losing all its peers. For 15 s the cells changed owners several times a second. The same happened again when the replica returned and 16,000 phones reconnected to it.

## Causes

The coordinators' machines were about 60% busy before the fault, half of it in network tunnels. Four mechanisms then added load in response to delay:

| Mechanism | Load |
| --- | --- |
| A takeover announced itself to all phones at once | About 3,000 packets per cell |
| A new planner cleared a column of every clip's holder matrix for each phone that answered | About 150 million scattered writes per cell |
| Three late order samples made a planner probe all sharers, every second | About 2,000 packets per cell, in all cells at once |
| Heartbeats that were 350 ms late caused takeovers | All of the above again |

The loads are computed. A profile of a similar storm on one overloaded machine had three quarters of the planner's samples in the second row.

## Changes

- Announcements go to requesters and sharers first: 300 at once, then 50 every 50 ms.
- A phone that is new to a planner clears no column.
- A sample is silent only if later samples have arrived, so a uniform delay causes no probes. Probes are spread over rounds.
- When two peers are late together, or a late one returns, the detector uses 1.5 s instead of 350 ms for 4 s, and ignores phones' reports. A real crash in that period is therefore taken over later.
- Heartbeats are pipelined, so a lost packet does not stall them.
- Busy cells move back 2 s apart.

Starting the new planner from the standby's copy of the phones' consent would need no announcement. It was rejected: after a partition that copy can be stale, which would break promise 4.

## Result

The same workload and fault then served 88.8%, with none late and one takeover per cell of the lost replica. A repetition on a later commit served 89.0%, also with none late. The surviving machines handled 54,000 packets a second in and 58,000 out, at 75% CPU. The changes were measured only together, because each run needs 59 machines.

## Two limits of the test machines

A process could open at most 20,000 files, so no replica could hold 40,000 connections. The runs therefore use 5 replicas and `replicas_per_phone = 2`, which gives each 16,000.

The first run also reported 11 orders to opted-out phones. All were 2 to 7 ms *before* an opt-in, on one host: the earliest order after an opt-in ranged from -7 to 45 ms across the cells, so the clocks differed. The check was not loosened. Events are now replayed 75 ms late on several hosts, which only tightens it.
