# Reproducible stress families, startup figures and skipped checks

## The four families

[admission.md](admission.md#late-requests-in-small-venues) measured four families of small venues, and named four seeds that
still failed. Only Unplaced was made by the project's generator. The other three came from scripts that were never
committed: `git log -S` finds their seeds only in the journal.

| Family | Preset | Recovered |
| --- | --- | --- |
| Unplaced | `random-unplaced` | Exactly. Seed 20886 has its 2 late requests, by up to 2.1 s, at 1d83bda. |
| Combinations | `random-combinations` | The parameter values, from the eight stored workloads of that family. Not the distribution, and not seeds 21364 and 23041. |
| Mixed, Crowds | `random-mixed`, `random-crowds` | The parameter values, from five stored workloads. Not seed 21044. |

The new families differ in three known ways. Their faults are the generator's, so a sharer loss is 67% instead of 55 to 60%,
and it ends. At most 10% of the phones move, instead of 20% of the requesters. A quarter of the venues with several cells
replace their fault of sharers or cells with the mass move.

To see whether they are as hard as the originals, which failed about once in 3,200 seeds, we ran them on the planner of 1d83bda.

| Preset, seeds 1 to 3,000 | Mean served share | Seeds with late requests |
| --- | --- | --- |
| `random-combinations` | 63.1% | none |
| `random-mixed` | 70.8% | 1152 (2, by 0.4 s), 1740 (1, by 0.3 s) |
| `random-crowds` | 59.7% | 368 (1, by 0.2 s) |

That is one in 3,000, although Combinations may be easier than its original. We first blamed damaged caches, which all three
have. In 368, the phone is accepted for a new clip and gets no frame and no grant for 19 s. With the first segmented
planner, 1152 is late without its malicious phone and its partition too.

Those failures reproduce at 1d83bda, and are stored beside seed 20886 in `crates/xorcast-sim/tests/workloads`.

## Adding the mass move to `random`

One more kind in the existing draw would have changed every seed's workload. A separate draw with odds of one in five
changed five of the 21 seeds that the regression tests use. Every twelfth seed from 10 has the mass move instead, and
all other seeds and presets generate the files of 1d83bda. New scenario keys are saved only if they differ from their
defaults, because 1d83bda rejects unknown keys.

## Decoding rates and `--scale`

| Option | Consequence |
| --- | --- |
| Never scale the rate | At scale 50, a phone of 100 MB/s decodes a clip in 30 ms instead of 1.5 s, so no slow phone can ever be late. |
| Always scale it | Faithful to a full-size venue, but `simulate` would no longer predict `run`, whose processes decode scaled clips at full speed. |
| **Scale a stated rate; keep 300 MB/s of scaled bytes otherwise** | A test of slow phones has the real decoding time, and default figures stay comparable. The default omits up to 0.5 s of decoding. |

## Checks without a frame trace

Without `--trace-frames`, the senders' consent and the bus cap were skipped and printed as passed. So were the planners'
orders when only frames were present, and the records of a lost host.

A row for each order would have been exact, but a reference cell has 150,000 orders, half as many as frames. The bus now
counts each sender's bytes, with its first and last frame: per second in the bus server, and per 5 s or until a change of
consent in the simulator. On real processes, a frame during an opt-out that starts and ends inside one second can go unseen.

## Startup time on real processes

One reference cell, seed 31, release build of the first segmented planner, all data on tmpfs, at load averages of 44 to 91
on 32 cores. The two builds ran alternately. Times are p50 / p99 in seconds.

| | Full demand, three runs | A fifth, one run | Bus server's CPU at full demand |
| --- | --- | --- | --- |
| Simulator | 0.127 / 0.36 | 0.144 / 0.35 | |
| The bus server writes frames every 40 ms | 0.221 / 0.51, 0.180 / 0.52, 0.219 / 0.68 | 0.178 / 0.48 | 7.3, 8.4, 7.0 s |
| **Every 4 ms in the second after a subscription** | 0.170 / 0.41, 0.152 / 0.44, 0.145 / 0.40 | 0.152 / 0.38 | 9.0, 9.4, 10.0 s |

We had suspected commit batching, disk syncs and Nagle's algorithm. The median acceptance took 49 to 62 ms against the
simulator's 55 ms, and 49 ms in a run of 200 phones on a disk. The delay was the emulated radio's batching, which a real radio lacks.
The phones used 85 to 94 CPU seconds instead of 79 to 91; the coordinators' CPU time varied as much, so we cannot attribute that.

In a quiet cell, the first order leaves at 49 ms, the first frame at 71 ms, and the segment is readable at 93 to 125 ms: about
6 to 10 ms after the simulator's times. A first segment that loses more frames than its surplus waits 170 ms for a second round, in both.

## The simulator's profile

Two reference cells with segments, release build: the planner's `load_group` takes 12%, the simulated cache 8%, and no
other symbol over 4%. In `random-mixed`, listing a role's pieces takes 18%. The only cheap gain was the thread pool: idle threads
took about 12% of the CPU time of two cells on 32 cores, so `simulate` starts one thread per cell and one for the origins.
