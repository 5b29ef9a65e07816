# Cheaper planning, and an overload that degrades

## Problem

Five replicas of 4 cores had 0.075 cores for each of 100 cells. They served 31% against 59% in the simulator, and refused a quarter of the crowd in waves
([replica-load.md](replica-load.md)). The goals were half the CPU time per cell, and a control that refuses only the excess. **The first is not met, and the second only in the simulator.**

All crowds below are `--preset crowd --suspended-share 0.65 --min-suspension-share 1 --first-half-s 90 --low-rendition-ratio 0.125`, at `--scale 200`. The machine was saturated by other work.

## CPU time

The figures are `perf record --call-graph dwarf` samples of the simulator inside the cell controllers, with the development profile. requests.csv and traffic.csv are identical before and after.

| One cell | Before | After | Rounds | Admissions |
| --- | --- | --- | --- | --- |
| `crowd`, seed 7102 | 1,745; 1,743 | 891; 1,451 | 1,010; 980 to 433; 751 | 406; 398 to 225; 320 |
| `crowd`, seed 7103 | 1,880; 1,843 | 1,313; 1,640 | 1,206; 1,164 to 826; 1,007 | 356; 340 to 234; 291 |
| `feed`, seed 7106 | 2,218; 2,376 | 1,271; 1,688 | 1,749; 1,882 to 962; 1,281 | 281; 306 to 180; 225 |

That is 11 to 49% less for `crowd`, and 29 to 43% for `feed`, in only two alternating runs each. The machine's speed varied, so the smaller gains are the safer ones.
Each change has its own function in the profile of two cells with seed 7002, which fell from 4,323 to 3,561 samples:

| Change | Before | After |
| --- | --- | --- |
| An obligation or an occupancy computes only the bus's slack, without the overflow and the origin's work | 321 | 91 |
| The schedule copies and sorts its demands less often | 304 | 178 |
| A new clip reads its records in three loops, whose cache misses overlap | 273 | 190 |
| A clip keeps its holder counts, and follows the sharers' changes | 240 | 158 |
| Spare work shares one count of the due pieces | 148 | 81 |
| A flow's sets are one allocation and one kernel | 141 | 88 |
| Groups are evaluated once per obligation, and only those whose Bloom filter has a target (`feed`, of 2,126) | 952 | 705 |

The last row had filters of 128 bits, whose scan took 223 samples. They now have 64 bits and a vector kernel.

**Roofline.** A new clip needs one cache miss per phone, about 30,000 listed pieces, and 0.7 MB of zeroed matrices: about 0.15 ms against 1.2 ms. A round's 350 transmissions
read about 2 KB each, which is 0.1 ms from memory. The code is thus about ten times above both, but no function has more than 4% of the samples. I had guessed that these changes would save a third everywhere.
Much of the time moved to the next function that touched the same memory.

| Not built | Why |
| --- | --- |
| Rounds of 100 ms by default | It halves the costs per round, but changes decisions and startup. An overloaded planner has them already |
| Keeping a clip after its last request | Each kept clip must follow every phone's changes, and most of a cell's clips have one request |
| Another allocator | The phones run the same executable, and their memory was not measured with one |
| No lookup of withdrawn lengths for each phone (65 samples); wider vectors for listing pieces (126) | Out of time |

## A reproduction in virtual time

`xorcast simulate --planner-cores C` gives each controller turns, as the real driver does. A turn costs 30 µs per message, 3 ms per tested rendition, and for a round 15 µs per request and 5 µs per
transmission. The next turn waits for that cost divided by C. With a temporary copy of the old driver's queues, 0.05 cores served 24.8% and played 79.2%, near the large run's 31.0 and 74.3%.
The model's costs are the same before and after, so its figures show the control alone. It has no preemption within a turn, and no lag of the connections.

Each row is served and played shares of seed 7003, which has 61.6 and 100% without a limit.

| Step | 0.075 cores | 0.05 cores |
| --- | --- | --- |
| The old control | 47.7; 92.8 | 24.8; 79.2 |
| Requests queue in the controller, and are refused by their own wait | **23.2; 40.0** | **12.8; 18.4** |
| The usual gap between turns delays no round; late turns count as delay | 42.7; 99.2 | 17.1; 85.9 |
| Originals are shed without a test, the least popular first, up to 70% | 52.8; 97.3 | 34.4; 81.6 |
| The same up to 0%, which sheds none | 57.6; 88.5 | 45.3; 57.6 |
| Up to 50% | 57.1; 96.0 | 40.3; 75.5 |
| Up to 90% | 44.0; 98.7 | 22.9; 86.1 |
| Up to 70%, but the usual gap delays a round again | 55.2; 94.1 | 34.9; 65.3 |
| Up to 70%, but late turns do not count | 52.5; 98.1 | 33.6; 80.3 |

- **Refusing by the own wait was worse by itself.** A gap of 150 ms counted as a stall, and delayed the round by 30 ms, which under overload is a whole further turn. Every second turn had no round, so every second
  window had no delay, and shedding ended. Phones then sent urgent reports, turns took 3 s, and standbys took the cell over. The old control hid this, because waiting requests kept its delay high.
- **Shedding all originals saves little.** Eight low renditions a second fill the bus too, with fewer XORs. What costs CPU time is the second test after a refused original.
  Size over the root of the request share predicts the price: the cheapest 70% of the requests had 57 of the 62 served points. The exponents 0 and 1 had 51 and 55.
- A shed request counts as the costliest of the last few tested ones. Otherwise the forecast would lack it, and the price would fall.
- A request that has waited 300 ms is shed with a share of 90%, and after 700 ms it is refused. A limit of 1 s played as many, and started 0.4 s later at 0.05 cores.

No gain: the newest request first (3 points fewer played), twice the time for admissions, earlier shedding, rare reports from a delay of 100 ms, and no pacing while shedding.

### New seeds

Seed 7101 has a first half of 30 s. No request was late in any run.

| Served; played | 0.1 cores: before | After | 0.075: before | After | 0.05: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 7101 | 63.2; 99.7 | 65.1; 100 | 54.1; 96.5 | 55.2; 97.3 | 28.3; 78.9 | 36.8; 81.6 |
| 7102 | 60.3; 99.7 | 60.3; **98.1** | 46.7; 94.7 | 51.2; 97.1 | 24.8; 76.5 | 35.5; 78.9 |
| 7103 | 50.9; 98.4 | 51.7; 98.9 | 42.9; 89.9 | 43.5; 94.1 | 28.0; 71.5 | 31.7; 73.6 |
| `reference`, 7104, no low renditions | 83.7 | **83.2** | 82.1 | 82.4 | 48.0 | 49.6 |

**The median startup is worse**: at 0.075 cores 1.1 to 1.2 s instead of 0.7 to 0.8 s, and p99 by up to 2 s, or 2.8 s at 0.05 cores. At 0.05 cores, a fifth is still refused. By the model's costs, the peak needs about
0.07 cores even if every request takes a low rendition, so only cheaper admissions and messages can serve them.

## Real processes

One cell on three cores. The planners' threads shared a fourth with a busy loop, at a niceness that left the planning replica about 0.07 cores, for its connections too. Development builds, one run each.

| | Served; played | Late | Startup p50; p99 |
| --- | --- | --- | --- |
| 1,000 phones, seed 7101: 0.5.0 | 34.9; 56.8 | 29 | 1.4; 17.5 s |
| The same with this control, and admissions for 20 ms of elapsed time | 30.4; 54.4 | 38 | 1.7; 14.9 s |
| The same with admissions for 10 ms of CPU time | 32.8; **52.3** | **40** | **6.4**; 19.5 s |
| 300 phones with 371 requests, seed 7105: 0.5.0 | 40.4; 97.0 | 0 | 0.5; 7.4 s |
| The same with this control, and admissions for 10 ms of CPU time | 41.2; 96.5 | 0 | 0.4; 4.0 s |

**Real processes show no gain, and the starved cell of 1,000 phones is worse.** I had guessed that its second row failed because one preemption used up the admissions' 20 ms, so the slice became CPU time.
That played no more, and startup rose to 6 s, probably because admissions now take time from the accepted requests' rounds. The slice stays, since a thread that runs half of the time gets the same either way, and each row is one run.

That cell used 0.05 cores before its burst, so 0.07 is far less of its need than in the model. In all three runs, it also moved to an equally starved replica at the start of the burst. Its late requests are
those of [replicas that all starve](bugs/all-replicas-starved.md).

## Next

1. Stop admitting while the turns are later than the lookahead covers, so that the rounds of accepted requests come first. The removed refused share did that crudely.
2. Add the connections' lag and the cost of an idle cell to the model, until it reproduces the starved real cell.
