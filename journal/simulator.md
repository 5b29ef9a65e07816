# The simulator

## Problem

A real run of one reference cell takes 1,000 processes and about four minutes. Fault tests need thousands of schedules,
tuning needs dozens of variants, and the promises must also hold in 40 cells, which share one origin and one log. A
simulator with its own scheduler would answer none of this, because the bugs are in the product's scheduler. The targets
were the reference venue in under 60 s and 8 GB on 32 cores, and identical results for the same seed.

## Decisions

Only the chosen options were built. The reasons against the others are estimates.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Parallelism | Windows of one network delay (20 ms) with a barrier. A cell, its phones and its three controllers are one task. | One event queue: the work is over 300 CPU-seconds. Asynchronous cells: two planners affect each other through the origin only after 80 ms, but all read one replicated state, which would need a version for each time. |
| Payloads | 4 real bytes per symbol, charged at nominal size | Full payloads: 39 GB of completed clips at scale 50. No payloads: a wrong XOR, a lying sender or a stale piece would go unnoticed. |
| Caches | Prefix lengths over one shared encoding, indexed at the first read | Explicit piece lists: 900 million entries. |
| Raft | One log with commit and election delays and quorum rules | openraft in virtual time: its simulation runtime does not compile with our version. Real-process tests cover it. |
| Partitions | Messages are held back and arrive after the heal | Dropping them is simpler, but is not what TCP does, and would have hidden the first bug below. |
| Crashes | Silence | Closed connections, as after SIGKILL on one host, make detection easier than in a venue. |

## Agreement with real processes

One reference cell, seed 1, at the baseline: `simulate` served 84.3% with a coded share of 74.1% in 6 s, and `run` served
84.0% with 74.1%. Nothing in the simulator was calibrated on `run`.

## What the fault schedules found

Every named fault inside the envelope passed at once in two reference cells. That was misleading: the faults lasted 25 s,
longer than any request, and 1,000 phones hold almost every piece. Random schedules in cells of 150 phones, with short
faults and an origin share of one clip in 11 s, failed 10 times in 200.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 18, 170 and probably 41, 64, 124, 158, 183 | Up to 83 late; waits up to 140 s | A partitioned planner saw no sharers and granted every deficit from the origin: 6,379 pieces in seed 18. Phones obeyed those grants after the heal, and the origin queue blocked repairs. | Phones obey only their planner's grants; a planner that hears no phone stops. |
| 129 | 4 late; the origin sent 2.9 copies of a new clip | The first requester had opted out and fetched for itself, while admission had charged one copy for all requesters. | New clips are relayed through sharers. |
| 96 | 2 late with an idle bus | A grant of 256 pieces took 5 to 10 s, and its pieces could be relayed only after the last had arrived. | Small grants. |
| 113 | A replica rejected a phone's placement report | A scrub ended between the shrinking of a holding and its eviction, and retracted pieces outside the prefix. | The phone retracts only within its prefix. |

The first guess for seed 18 was the lying senders, because most failing seeds had some. They only made the origin queue
matter. A second batch of 500 had at least 8 failures, nearly all on unplaced clips; after the fixes, seeds 1 to 1,000 passed.

Three faults in the generator were wrong themselves:

- `mass-crash` killed about half of the open requests with their phones, which lowered the load when it should peak.
  Surviving phones now make those requests. With that change, `total-crash` went from no late request to 11 in one cell.
- `origin-crash` chose an origin at random, and so killed the idle standby half of the time.
- A schedule beyond the envelope could wipe every replica's disk. Only a backup recovers from that, so those schedules
  crashed replicas without wiping them. That also removed the wipes of a minority, and 13aec20 restored all wipes.

A passing range of seeds does not prove the envelope. While the planner and the allocation changed, about one schedule in
a thousand had one late request, and the seed moved with each build: 1262 (21.05 s), 147 at a 300 ms round trip (20.44 s),
933 (20.69 s). In seed 933 the origin ran at 99% of its cap for 21 s. To provoke that condition we ran

```sh
xorcast workload stress --count 300 --seed 3001 --republish-count 8 --unplaced-share 0.3 --malicious-share 0.02 --max-clip-mb 60
```

Two schedules failed. In 3252 the relay of a new clip lied to two receivers, one fewer than a quarantine needs, and their
reports were lost in a takeover (9 late). Phones now repeat their reports to a new planner, which fixes only the second
part. In 3114 the sharers crashed while new clips filled the origin's share (2 late).

## Paused phones

The independent promise check found late requests after phones were suspended, which no workload could express. The
events `phone_pause` and `phone_resume` now do.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Stress schedules | A separate preset, in which the pause replaces the fault of sharers or cells | One more kind in the existing draw would change every seed's workload. A pause on top of `mass-crash` would exceed the tolerated loss of sharers. |
| Frames during a pause | Lost, as on a radio | Buffered, as the bus server of `run` does for up to 256 chunks |
| A phone that waits for admission | Never paused by the generator | Its refusal would arrive after the pause, and the checker would have to excuse more than the deadline. |

At 2e3e2a7, `xorcast workload stress --phone-pauses` failed 61 of 1,000 schedules, all with late requests of phones that
were not paused, and no other violation. All 61 pass with the two events deleted. Their pauses last 4 to 24 s, and 6 to
19 s in 56 of them: the range that the fix for overdue requests left open. One reference cell passed with pauses of 3, 8,
12, 16 and 22 s, so again only the small venues showed the bug. Real processes agree despite their buffered frames:

| Seed of `random-pauses`, one run each | Late, simulated | Late, real | Served, simulated | Served, real |
| --- | --- | --- | --- | --- |
| 41 | 10 | 7 | 52.2% | 55.8% |
| 234 | 64 | 61 | 36.7% | 37.3% |

## Two tests made strict again

**Publications without a majority.** Schedules with `quorum-loss` accepted any publication time. They now accept only a
publication that is not early and returns within 10 s of the majority's return. The checker derives that time from the
workload, and so counts only crashes that name a replica's index. Seeds 1 to 200 beyond the envelope pass. Of seeds 201
to 1,000, two fail, as they did before this change:

- 858 wipes all three disks, so its second republication never commits.
- 967 loses its majority to a leader's crash and a follower's partition, which the checker does not count. It publishes
  13.5 s after the event and 0.7 s after the heal.

**Regression seed 363.** Commit a070644 removed a random draw, which changed that seed's sender crashes. The workload
from the generator of 53ef3e5 is now a stored test input. It has 6 late requests at the parent of 1b8bfef, and none at
1b8bfef. We had assumed that the changed workload no longer covered the bug, but it has 8 late requests at that parent;
both stay in the tests. The other seven regression seeds have the same files as at 53ef3e5.

## The full venue under faults

Reference venue, seed 2, one run each, before the last changes to admission and allocation.

| Faults or preset | Served | Coded | Longest wait | Late |
| --- | --- | --- | --- | --- |
| `leader-crash`, `mass-crash` | 86.4% | 78.9% | 18.96 s | 0 |
| `follower-pause`, `mass-opt-out` | 87.1% | 79.7% | 18.89 s | 0 |
| `leader-crash`, `cell-outage` | 86.2% | 78.3% | 19.06 s | 0 |
| `origin-crash`, `cell-outage` | 86.2% | 78.4% | 19.50 s | 0 |
| `leader-partition-inbound`, `cell-opt-out` | 86.2% | 78.1% | 18.78 s | 0 |
| `rolling-restart`, `sender-crash` | 87.3% | 79.2% | 18.78 s | 0 |
| `malicious` | 86.8% | 78.4% | 18.75 s | 0 |
| `unplaced` (1.08 origin copies per cell) | 98.8% | 48.2% | 18.79 s | 0 |
| `overload` (21,434 served) | 47.6% | 31.2% | 18.75 s | 0 |
| `mixed` | 72.3% | 42.3% | 19.05 s | 0 |
| `realistic` | 72.2% | 54.8% | 18.81 s | 0 |
| `total-crash` with `tolerated_sharer_loss = 1` | 49.1% | 0% | 14.13 s | 0 |
| `quorum-loss` (beyond the envelope) | 64.3% | 57.7% | 19.05 s | 0 |
| `total-opt-out` (beyond the envelope) | 49.1% | 44.0% | 39.60 s | 1,954 |

## Speed

All runs shared 32 cores with other jobs, so wall times are upper bounds. Each row is one run of a release build.

| Venue | Load average | Wall time | CPU time | Peak memory |
| --- | --- | --- | --- | --- |
| 40,000 phones | 95 to 78 | 56 s | 399 s | 3.5 GB |
| 40,000 phones, an earlier build under `perf` | 64 to 123 | 114 s | 471 s | 3.8 GB |
| 100,000 phones | 78 to 73 | 114 s | 950 s | 8.4 GB |

We had feared that the barrier would leave most cores idle, because only some cells plan a round in each window. Thread
CPU clocks gave 329 s of work in cells, whose greedy schedule on 32 cores takes 37 s, against 10 s without barriers.
The serial parts are small: 2.2 s of set-up and 1.3 s between windows. The barrier is therefore the bottleneck, but meets
the target, so we kept it. The largest CPU costs are the planner's `load_group` (13%), cache lookups (10%) and the
phones' receive path (6%).

In the 45 idle minutes of `realistic`, context switches took 15% of the CPU. The main loop now runs inside the thread
pool, and windows with few messages run on one thread; the largest scheduler symbol fell from 6.5% to 1.6%.

With rescheduling, all 1,000 schedules pass ([admission.md](admission.md#damaged-own-caches-and-suspended-phones)).
