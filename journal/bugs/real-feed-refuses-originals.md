# A real cell with a feed gave half as many originals as the simulator

**Found by** comparing `run` with `simulate` on `workload generate --preset feed --cells 1 --seed 42 --low-rendition-ratio 0.125`.
The smooth share was 42.0% in one run of a development build on 6 cores of a busy host, and 83.0% in the simulator. The watched share
was 99.6%, and no promise was broken.

| Taps from | 20 s | 30 s | 40 s | 50 s | 60 s | 70 s | 80 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Taps in those 10 s | 98 | 127 | 131 | 146 | 141 | 191 | 161 |
| Originals, real | 85 | 25 | 84 | 56 | 68 | 26 | 3 |
| Originals, simulated | 98 | 127 | 127 | 101 | 101 | 108 | 144 |

**Suspected cause:** the planner was short of CPU and shed originals. From 80 to 90 s the bus was 47% busy and the origin idle, which no
price explains. The replicas used 65 s of CPU and waited 63 s for it, against 23 s and 12 s in a run with 375 taps. A feed keeps
several times as many requests open, each with up to 8 segments, and the simulator's servers take no CPU time.

**Open**, and without a test, because it needs 1,000 real phones. The shed share was not recorded. Next: repeat the run with a release
build on idle cores, read the replicas' logs, and profile a round with 400 open plays.

## Runs with release builds

Both had the replicas, the origin and 1,000 phones on 6 cores of a host with a load average of 60 to 400.

| Build | Smooth; watched | Simulated, a similar build | Plays mostly by XOR | Replicas' CPU; their wait for it | Phones' CPU; their wait |
| --- | --- | --- | --- | --- | --- |
| Five segments | 72.9%; 98.8% | 76.5% (another seed) | 61.5% | 59 s; 34 s | 131 s; 673 s |
| Eight segments, a limited search, and longer rounds when short of CPU | 65.3%; 88.6% | 81 to 83% | 34.9% | 60 s; 81 s | 133 s; 1,199 s |

The missing model is the planner's CPU. Its thread used half a core in both runs, and in the second the replicas reported overload from about 25 s on. A planner
that is late reduces its search, so the gain from XORs falls under plays that it has already accepted, and those stall. In the first run, all but one of the 13 stalls were
at 18.2 s. The simulator's planner is never late.

Next: give the replicas cores of their own in this comparison, and make the ranking of groups incremental. It is a quarter of the planner's time, with the limited search too.
