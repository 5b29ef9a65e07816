# The baseline

The baseline is commit d2ece98, the first with the demo, a reference cell on real processes and the video playback test. The figures are from a release build of b2d9b3d, shortly before it, on a shared 32-core VM. Other jobs kept the load average between 60 and 170, so compare CPU times only in alternating runs.

| Run | Served | Coded | Longest wait | Promises |
| --- | --- | --- | --- | --- |
| `taskset -c 0,1 xorcast demo` (88 s) | 100% | 70.7% | 18.21 s | all pass |
| One reference cell, seed 1 (248 s) | 84.0% | 74.1% | 18.58 s | all pass |

```sh
xorcast workload generate --preset reference --cells 1 --output cell
xorcast run cell --output results --trace-frames
```

CPU seconds of the reference cell, from `statistics.stages` in report.json:

| Stage | Phones | Coordinators | Origin | Radio | Total | Per served request |
| --- | --- | --- | --- | --- | --- | --- |
| Placement (117 s) | 390.5 | 28.6 | 132.0 | 0.4 | 551.4 | 1.75 |
| Halftime (111 s) | 87.3 | 34.6 | 2.0 | 10.5 | 134.4 | 0.43 |

An idle phone had 2.6 MB of private memory.

## A failed run

The first demo on two cores ran at a load average of 166, with compilers competing for the same two cores. It served 53%, 13 requests were late (at most 22.4 s), and a planner issued one order to a phone that had opted out; the phone sent no frame. The same executable passed when the load had fallen. CPU starvation of all replicas, the radio and the phones at once is outside the fault envelope, but the order showed that a planner must read its queued messages before it plans.

## CPU time against the baseline

One reference cell (`--seed 101`, the same files for both commits), caches on tmpfs, on an otherwise idle 32-core AMD EPYC VM. Three alternating runs, in order; no promise was broken. The harness's own CPU time is not counted.

| | d2ece98 | 5da3e29 | Ratio of medians |
| --- | --- | --- | --- |
| Served requests of 375 | 322, 324, 324 | 331, 330, 329 | |
| Halftime, CPU s per served request | 0.394, 0.364, 0.353 | 0.348, 0.269, 0.283 | 0.78 |
| Whole run, CPU s per served request | 2.57, 1.87, 2.08 | 1.78, 1.57, 1.59 | 0.76 |
| Halftime, median CPU s of phones; coordinators; radio | 68; 39; 10 | 64; 22; 6 | |
| Placement, median CPU s of phones; origin; coordinators | 363; 164; 23 | 294; 115; 15 | |

The goal was a ratio of 0.5, and 5da3e29 missed it.

A profile of the phones at halftime is flat, and mostly the kernel's cost of wakeups; see phone-process.md and fill.md.

### Commit e3e7e57

The same method, on a 32-core AMD EPYC VM (family 25, model 1), with d2ece98 measured again. All six runs passed every check.

```sh
xorcast workload generate --preset reference --cells 1 --seed 101 --output cell  # once, with the baseline's build
xorcast run cell --output results --trace-frames --work-directory /dev/shm
```

| | d2ece98 | e3e7e57 | Ratio of medians |
| --- | --- | --- | --- |
| Served requests of 375 | 324, 321, 324 | 330, 329, 330 | |
| Whole run, CPU s per served request | 2.425, 1.780, 1.773 | 0.924, 0.862, 0.881 | 0.495 |
| Halftime, CPU s per served request | 0.373, 0.343, 0.343 | 0.304, 0.284, 0.295 | 0.86 |
| Placement, CPU s per served request | 2.031, 1.417, 1.410 | 0.603, 0.563, 0.571 | 0.40 |
| Halftime, median CPU s of phones; coordinators; radio | 63; 37; 9 | 66; 23; 7 | |
| Placement, median CPU s of phones; origin; coordinators | 294; 144; 20 | 116; 64; 8 | |
| CPU s of the whole VM, measured by its host, harness included | 820, 634, 642 | 361, 338, 345 | 0.54 |

The whole run is at the goal of 0.5, with a margin smaller than the variation between runs. Nearly all of the gain is in placement. Halftime alone misses the goal, and the phones' CPU time at halftime has not fallen.
