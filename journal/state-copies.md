# Readers of the replicated state

## Problem

In a run with 45 real cells, replicas with 9 to 16 cells declared themselves overloaded while their four cores were 36% idle. The state was behind one
lock that prefers its writer. A commit waited for the slowest reader, and every planner then waited for the commit.

- Each API query cloned the state under that lock, and 24 origins ask for the catalog every 5 s. The clones copied each phone's map of withdrawn pieces.
  The API's workers had 4% of one replica's samples, mostly there.
- Each round holds the lock for milliseconds, so each commit was also a barrier for all planner threads.

## Changes

| Change | Reason |
| --- | --- |
| Two copies of the state. A commit updates the inactive one and swaps them | No reader waits. A commit waits only for readers from before the previous commit. The cost is a second application of each command, and the records' memory: 2 bytes per phone and clip version |
| The phones' entries are in 256 shards that clones share | A clone copies 256 pointers for them. A later write copies one shard |
| A proposer's batches start 20 ms apart, or 100 ms if they have only reports | Batches followed each other at the round trip time. In a highlight on one cell, the servers' segments fell from 12,400 to 5,600 |

The gain of the first two was not measured separately. An immutable state behind an atomic pointer was not built: every commit would clone the open requests.

## Costs that grow with the square of the cells

Each cell reads every cell's load twice a second, and for each request. It did so with a tree lookup per cell, six times per report, and sorted the results.
In simulations of 125 and 500 cells of 40 phones, which took 7.6 and 51 s of CPU time, that was about 10% and 32% of the samples. It now makes one or two passes
without lookups or sorts. The term is still quadratic: the reserve for moves is a maximum over all destinations, and depends on the cell's own load.
Each cell also scans the whole venue's placement reports for its own phones. Neither was visible in the profile of 45 real cells.

## Where a replica's time goes

Two reference cells on three replicas, at halftime, before these changes: 271 ms/s.

| Part | Share |
| --- | --- |
| The planner's algorithms | about 28% |
| Sockets, wakeups, TLS and allocation on the planners' threads | about 32% |
| Raft, the API and heartbeats, which do not grow with the cells | 40% |

No function has 5% of the samples. At 9 µs per transmission and 5.6 µs per message, a cell's 3,000 transmissions and 2,000 messages a second need about
40 ms/s. The planners' threads took 76. Halving the whole needs fewer orders, which [costs served share](control-plane.md).

## Four cells against 0.4.0

`CELLS=4 scripts/measure-control-plane EXECUTABLE --scale 200` on four cores of a saturated machine, alternately:

| | Replicas at halftime, ms/s | Served | Idle phones, ms/s |
| --- | --- | --- | --- |
| 0.4.0 | 437, 414 | 84.3%, 81.4% | 261, 237 |
| 23cfcf75 | 454, 455 | 78.6%, 73.8% | 481, 511 |
| a19ecb09, before these changes; one later run | 363 | 70.5% | 539 |

That is 0.11 cores per cell for both, so the CPU time **did not fall**: it is below half of 0.24 only because four cells share the fixed part. The simulator serves 86.4% with
both executables. [replica-load.md](replica-load.md#the-gap-to-040) explains the lower served share and the idle phones' cost.
