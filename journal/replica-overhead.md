# A replica's time outside the planners

## Problem

With 100,000 real phones, the planners got 37% of each replica's machine ([replica-load.md](replica-load.md)). On one reference cell, the replicas took a quarter more CPU time than with 0.4.0,
where the goal was half, and idle phones took twice as much. A decision took 0.18 s against 0.06 s in the simulator.

## Account

A replica of 2 cores with 4 of 20 `crowd` cells, on a host of its own, by `perf` in the burst:

| Share of the machine | Threads | Grows with |
| --- | --- | --- |
| 44%, of which 8 points are the kernel and 6 are libc | Planners and the phones' connections | Requests |
| 19% | The network's tunnel and the device drivers | Packets |
| 8% | Raft and its log | Batches, up to 50 a second for each proposer |
| 4% | The application of commands, and one snapshot of 55 MB | Enrolled phones |
| 3% | The API | Origins and radios |
| 3% | Heartbeats and placement | Replicas |
| 1% | Handshakes and the reviews of sessions | Resumed apps |

From 20 to 40 s, it handled 1,790 progress reports a second, each of three packets, and sent 2,100 orders. It also had 355 `Status` messages and 150 reports of an unresponsive planner.
**Progress is nearly half of the phones' packets**, at 59 reports per request against 41 in one simulated cell.

The replica thread's commands, in kB/s for one simulated `crowd` cell (seed 501). Admissions and the cells' other commands were not counted.

| Time | Withdrawals | Placement reports |
| --- | --- | --- |
| -90 to -45 s, with five highlights | 11.7 | 23.9 |
| 0 to 10 s | 7.7 | 0.1 |
| 10 to 30 s | 7.1 | 8.4 |

So the archives' 3 MB/s for 100 cells are the highlights of a first half that lasts 90 s, and a burst has half of that. It brings a snapshot forward into the burst, on all replicas at the same entry.

## Changes

| Change | Cause |
| --- | --- |
| 1. A pull that would get only *routine* commands lasts 200 ms, and their confirmation waits for the next entry or heartbeat | Every commit caused a pull of each archive, and up to two rounds of heartbeats. Only staff wait for those |
| 2. Pulls wait for the leader's commit point, and other tasks read Raft's metrics in place | Each change of the metrics woke the API's thread, also on a follower, and was copied once for every waiter |
| 3. Loads, reservations and request reports are deferrable | They started batches of their own, behind which admissions waited. `InMatch` had hidden the reports from the rule |
| 4. Two monitors poll at the heartbeats' times | Each woke the thread separately |
| 5. A burst defers snapshots and the archives' compactions, until the log has twice its limit | See above |
| 6. A phone repeats a fill demand only to its planner | A standby answered each with a command that the phone dropped |

Changes 1 to 4 were measured together, but mostly affect different threads. The workload has 5 replicas, 6 origins and 20 cells, so its servers' traffic is that of a venue:

```sh
xorcast workload generate --preset reference --cells 20 --cell-size 20 --clips 60 --storage-mb 100 --min-clip-mb 20 --max-clip-mb 40 \
    --demand 2 --burst-s 40 --coordinators 5 --origins 6 --seed 502 --output workload
```

| All replicas, from 3 to 25 s | Before: ms/s; wakeups/s | After | Changes |
| --- | --- | --- | --- |
| Raft | 372; 1,316 | 234; 944 | 1, 2, 3 |
| Its log | 92; 316 | 75; 287 | 3 |
| The API | 379; 1,138 | 272; 701 | 1, 2 |
| Heartbeats | 156; 990 | 122; 843 | 4 |
| Planners | 152; 810 | 130; 806 | None, so this is the noise |
| Sum with the other threads | 1,175 | 854 | |

That is one run each, of a build with debug assertions, on a host that lost up to 30% of its time. **The planners' row suggests that half of the gain in CPU time is noise**; the wakeups are the better measure.

`scripts/measure-control-plane` with seed 9002, one run each. Both were starved, and served 59 and 72%, so their halftimes cannot be compared.

| Idle | Before: ms/s; wakeups/s | After | Changes |
| --- | --- | --- | --- |
| Replicas | 235; 960 | 227; 782 | 2, 4 |

**The replicas' CPU time is not halved.** Change 6 alone took the simulated cell's fill messages from 31,819 to 28,491, with equal results.
Change 5 has only a test of its threshold.

## Costs

- A routine command reaches an archive up to 200 ms later, and a follower confirms a placement report up to one heartbeat later. In a burst, a staff write can wait for such a command too.
- A load or a reservation commits up to 80 ms later.
- A replica that restarts after a burst can have twice as much log to replay.

## The time of a decision

With several hosts, the harness replays every event 75 ms late, so that none is early on any clock. Decisions and startups count from the workload's time, so **75 of the 120 ms were the harness**.
The rest was not traced. `commit_seconds` had a mean of 45 to 65 ms, which seemed to explain it, but included the deferrable commands, whose batches are 100 ms apart. It now omits them.

## Idle phones: reverted

The runtime's timer wheel wakes two or three times for each poll of the phone's clock. With a thread for that poll ([clock-thread.patch](clock-thread.patch)), the idle phones of the runs above took
326 instead of 408 ms/s, and woke 1,315 instead of 2,004 times a second; 0.4.0 had 785. But the thread keeps running while only the runtime is stopped, so
`app_without_notice_replaces_a_silent_connection_despite_its_backlog` failed. A real suspension stops all threads, so the patch needs a test that stops a whole process.

## Not built

The gains are by arithmetic.

| Option | Gain | Why not |
| --- | --- | --- |
| Progress and its acknowledgment as datagrams | 15% of the phones' packets; the largest that remains | It needs a retransmission on the connection, and an order relative to `FetchResult` and `Close`. A repeated report would look like a loss of frames |
| At most two acknowledgments a second in a busy cell | 7% | The phone must say which report needs one, and the kernel still acknowledges the others |
| Slower reports after a segment has been overdue for 1 s | 3% | It delays the repairs of the phones that wait longest |
| No withdrawals in a burst | 2% of the messages, and the table's log bytes | A resumed phone answers a poll from before the burst, and cannot tell that the cell is busy now |
| Another allocator | Up to 4% of the machine | The same executable runs 1,000 phones per host |
| An incremental record of attendance | 1% of a core with 18,000 connections | Too small |

A phone whose replica is not on loopback also polls its route twice a second, which these runs do not show.

## Against 0.4.0 on a quiet machine

`scripts/measure-control-plane` and `scripts/measure-data-path` ran release builds of 0.4.0 and of a9430a31 alternately, three times each, on 32 AMD EPYC cores.

| One reference cell | 0.4.0 | a9430a31 |
| --- | --- | --- |
| Served, % | 87.9, 87.9, 87.9 | 88.4, 87.9, 87.9 |
| Startup p99, s | 0.34, 0.36, 0.35 | **0.52, 0.55, 0.50** |
| Halftime: replicas, ms/s | 217, 220, 203 | **267, 252, 248** |
| Halftime: their packets/s | 3,097, 3,049, 3,077 | **3,371, 3,372, 3,369** |
| Halftime: phones, ms/s | 994, 992, 933 | **1,246, 1,167, 1,132** |
| Idle: replicas, ms/s | 90, 76, 74 | 73, 81, 82 |
| Idle: phones, ms/s | 80, 58, 74 | **110, 106, 113** |
| One multicast sender, Gbit/s | 0.40, 0.41, 0.31 | 1.61, 1.62, 1.61 |
| Idle sharer beside it, % of a core | 22.9, 26.2, 16.0 | 0.09, 0.07, 0.08 |
| Multicast request: CPU s; bytes written per byte | 1.49, 1.74, 1.28; 2.1 to 2.2 | 0.76, 0.63, 0.81; 1.1 to 1.3 |
| Request with XORs: the same | 2.28, 1.95, 1.76; 2.0 | 0.89, 0.84, 0.92; 1.45 |
| Origin on 2 cores at 1 ms per read, Gbit/s | 0.49, 0.49, 0.49 | 7.9, 9.0, 7.4 |

The replicas take 16% more CPU time than with 0.4.0, instead of 24% more; the goal was half. The startup p99 had been 0.44 s before this work and the [queue of admissions](overload.md). I did not bisect its rise.
