# A benchmark of one replica with 20 cells

## Problem

A replica's cost per cell could be measured only with 100,000 real phones on over 100 machines. Real phone processes take two cores for each cell, so one machine had room for a tenth of one replica's load,
at which the fixed costs dominate. The scripted phones of `coordinator_load` had no suspensions, highlights, links or origin cap, and each change of the protocol needed a second implementation there.

## Options

| The phones | Verdict |
| --- | --- |
| Real processes, or the library many times in one process | Not tried. Each has a gateway, a cache on disk, a radio connection and a fill of 7.5 MB |
| A recorded trace | Rejected: it does not answer a changed planner |
| The simulator's phones, buses and origins, in real time | Chosen. Payloads have their nominal size, so the real origins can store the same clips and sign the same manifests |

| All cells on one replica | Verdict |
| --- | --- |
| Populate every fifth cell of 100 | Rejected. The forecast and the origin's shares are per cell, so the admissions would be those of another venue |
| Three replicas on the same cores, summed | Rejected. It shows neither one process's locks nor its limit on files |
| Phones reach only the measured replica | Chosen. They report the other planners during the first 10 s, and a cell never moves back to a replica without its phones |

A phone's standby connection also ends at the measured replica, with another phone ID and in a further cell. The sockets belong to five child processes, because they exceed the limit of one.
Each window of the simulator lasts until the current time, and at least 2 ms. A run is invalid if the 99th percentile of the windows or of the children's round trips exceeds 100 ms; at 20 cells they were 8 and 11 ms.

## Validation

One run each with the release build from before the speed work: the benchmark at seed 1 on 4 cores, and the mean replica of 100 real cells at another seed on 8. The last column is the earlier run of 0.5.0 on slower hosts.

| First 45 s | Benchmark | 100 real cells | 0.5.0 |
| --- | --- | --- | --- |
| Requests a second | 124 | 124 | 127 |
| Cores per cell; of which rounds | 0.106; 0.028 | 0.075 to 0.13; 0.017 to 0.029 | 0.16; 0.04 |
| Messages per request, without the replies to echoes | 302 | 308 | 280 |
| Orders; their results, a second | 13,838; 1,179 | 13,470; 1,183 | 13,400; 1,200 |
| `Progress`, and as many acknowledgments | 5,308 | 5,697 | 5,300 |
| Lease requests and renewals | 4,066 | 3,894 | 4,100 |
| `Status`; `Echo` | 1,668; 1,730 | 1,655; 1,945 | 1,800; few |
| Fetches and their results | 1,569 | 1,720 | 1,700 |
| Fills; placement reports | 516; 94 | 572; 139 | |
| Withdrawals; permissions to evict | **27; 9** | 316; 70 | |
| Commit in the first 5 s | 13 ms | 14 to 19 ms | 150 to 280 ms |
| Open files | 18,166 | 17,000 to 19,500 | up to the limit |
| The leader's memory | **1.1 GB** | 3.1 GB | 3.6 GB |
| Served; simulated | 63.9; 64.4% | 64.8; 65.4% | 54.8; 59.2% |

## Where it differs

- **The log and the state are a fifth of the venue's, and two origins archive instead of twelve.** The leader's Raft and API threads take 0.14 cores against 0.41. `--other-phones 80000` enlarges the state, but adds no commits, and is good only for memory: its one run, of 4 cells with 0.5.0, took 1.4 GB against 0.3, and served 45.6% and played 95.4% for an unknown reason.
- Loopback is cheap, although a sender pays for the receiver's half. The real hosts spent 3 more cores on their tunnel, outside the process. So compare the packets too.
- Withdrawals are a tenth. The cause was not found; the first half has 30 s instead of 90.
- The requests end at 45 s, so the served share is that of the burst. With 4 cells, one run served 55.8% against 60.7% in the simulator, most of it in one window of 5 s. Use 20 cells to compare that share.
- A phone that moves keeps its planner's connection, and opens a new standby. No standby hears `PlannerUnresponsive`, so overload causes no takeover.
- The decisions to probe are the library's, but its reconnections, catalog requests and requests for proofs are a second, reduced implementation in `connections.rs`.
- The phones are always of the benchmark's build. Against 0.5.0, they send what new phones send to an old server, which is not what 0.5.0's phones send.

The first version disconnected 195 phones a second against 68. A standby connection's ID has no open request, so the replica probably displaced it again each time that a requester reopened it. It now stays closed; the 20 cells were not run again.

## The changes in their order

Six cells, seed 11, the development build, a replica with 2 cores, and **one run each** on a machine whose other cores were saturated. Every run was valid and passed the checker, without a late request.
The counts are reliable. The cores are not: the rounds of the second to fourth row should cost about the same, and differ by 27%. So the table shows no single change's gain in CPU time, only about a fifth for all together.

| Server | Adds | Messages per request | Packets/s | Cores per cell; rounds | Memory | Served | Startup p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3de6098d | | 316 | 16,759 | 0.118; 0.034 | 483 MB | 53.9% | 2.1 s |
| 2f7f1d3f | Cheaper rounds and admissions | 309 | 16,347 | 0.103; 0.028 | 451 MB | 51.9% | 1.8 s |
| 4f82ae5c | Fewer reports and acknowledgments | 267 | 14,882 | 0.115; 0.032 | 466 MB | 52.0% | 2.2 s |
| 06ff95d3 | One copy of the placement records | 268 | 14,886 | 0.115; 0.036 | 421 MB | 53.9% | 2.1 s |
| 8609c51d | Connections served in batches; mimalloc | 264 | 14,708 | 0.100; 0.029 | 515 MB | 53.2% | 2.1 s |
| afc80109 | Fewer probes; one round for all batches of the log | 239 | 13,663 | 0.096; 0.031 | 501 MB | 54.0% | 2.2 s |
| 61b936bc | Fewer orders and lease renewals | 180 | 11,326 | 0.093; 0.032 | 488 MB | 53.9% | 2.0 s |

The messages are counted at the phones, so they include the replies to echoes. The first five rows have the phones of 06ff95d3. Commits took 11 to 16 ms in all.
The last row's largest kinds per request are orders (69), `Progress` (28), lease renewals (14), order results (10) and `Status` (9).
