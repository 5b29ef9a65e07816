# One cell's startup p99

## Problem

`scripts/measure-control-plane` gave a startup p99 of 0.34 to 0.36 s with 0.4.0, and 0.50 to 0.55 s shortly before 0.5.0 ([replica-overhead.md](replica-overhead.md)).
Two simulated cells had risen from 0.39 to 0.50 s ([links.md](links.md)), so I expected a change of the planner's logic, and meant to bisect it in the simulator.

## Result

**The rise did not reproduce, and nothing was changed.** Release builds of both versions ran the same workloads of `reference`.

| Run | Starts | 0.4.0: p95; p99; starts over 0.42 s | 0.5.0 |
| --- | --- | --- | --- |
| Simulated, 12 cells, seed 703 | 3,850 | 0.317; 0.413 s; 35 | 0.314; 0.404 s; 32 |
| Simulated, 2 cells, seed 9001 | 640 | 0.320; 0.385 s | 0.319; 0.390 s |
| Simulated, 4 cells, seed 31, `--scale 200` | 1,260 | p99 0.42 s | p99 0.42 s |
| The script's workload simulated, seeds 9001 to 9010 | 163 to 183 each | p99 0.34 to 0.52 s, and once 4.8 s; 25 in all | 0.35 to 0.53 s, and once 1.4 s; 15 in all |
| The script's workload on real processes with 4 cores, seed 9001 | 182 | 0.365; 0.40 s; 1 | 0.351; 0.47 s; 3 |
| The same again | 182 | 0.373; 0.53 s; 3 | 0.334; 0.36 s; 1 |

The script's cell has about 182 starts, so its p99 is the second slowest. Starts fall into two groups. 99% take at most 0.40 s, and about 1% take 0.43 to 0.58 s. That is the time of one more report and round,
so those have probably lost a frame at the end of their first segment. The figure is 0.35 s in a run with at most one of them, and about 0.5 s in a run with two. Both versions show both values, in both orders.

## Open

Chance explains the earlier runs poorly: all six of 0.4.0 were low, and all six of the later commits were high. They had 32 quiet cores, which I did not repeat, and one seed, with which a quiet run can lose the same frames each time.
Two real runs per version cannot exclude a difference of one start in 200. A comparison should use p95, or several seeds.
