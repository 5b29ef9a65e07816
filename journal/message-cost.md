# What a message costs a replica

## Problem

With 20 cells and 38,000 messages a second, a replica spent about half of its CPU time outside rounds and admissions. This is the profile of five replicas with 100,000 real phones, in percent of the process.

| Work | Share | Floor |
| --- | --- | --- |
| Reads of TCP connections; writes | 6.6; 5.9 | One system call and one TLS record each, which is most of it |
| Futexes and `epoll_wait` of the planners' threads, which woke 11,000 times a second | 7.7 | About 650 wakeups, for rounds and admissions |
| `malloc` and `realloc`; page faults | 7; 2.4 | |
| Datagrams sent | 4.0 | 3, which is the kernel's path of the packet |
| Handshakes: key exchange and signature; token; wakeups; the rest, with the reviews of sessions | 1.5; 0.6; 0.8; 2.2 | |

So **cheaper messages cannot halve the process**: wakeups and the allocator, the two parts that can shrink without fewer messages, are 17% together.

## Changes

1. **The connections have their own thread, which wakes at most 250 times a second to wait for events.** A token bucket of 50 wakeups makes it sleep only under load, for at most 4 ms. It then reads and writes everything that has accumulated.
   A planner that queues a message for it during that sleep makes no system call. There is one such thread for every eight planner threads. The lag that pauses orders is the larger of both runtimes' lags.
2. **A replica allocates from mimalloc**, which backs its heap with huge pages. The executable selects the allocator at run time, so the harness's phone processes and the phone library keep the system's.

`xorcast-bench` ran the three builds alternately, optimized but with debug assertions, beside other builds and runs. The allocator's dispatch was not optimized, which counts against change 2.
The figures are cores per cell, and in parentheses the served share.

| Cells, seed | Before | With 1 | With 1 and 2 |
| --- | --- | --- | --- |
| 4, 712 | 0.140 (56.8%) | 0.123 (52.8%) | 0.126 (53.8%) |
| 4, 713 | 0.130 (54.2%) | 0.130 (52.8%) | 0.103 (56.4%) |
| 4, 714 | 0.125 (47.8%) | 0.140 (47.2%) | 0.119 (45.7%) |
| 4, 715 | 0.134 (59.9%) | 0.124 (61.0%) | not run |
| 4, 716 | 0.129 (59.1%) | 0.127 (54.9%) | not run |
| 4, 717 | 0.112 (47.1%) | 0.115 (46.4%) | not run |
| 4, 718 | 0.130 (54.0%) | 0.129 (54.1%) | not run |
| 4, 719 | 0.109 (57.7%) | 0.115 (59.7%) | not run |
| 4, 720 | 0.112 (61.4%) | 0.106 (62.4%) | not run |
| 6, 711, under `perf` | 0.143 (53.7%) | 0.132 (54.5%) | 0.123 (53.5%) |
| 6, 712, under `perf` | 0.132, invalid | 0.123 (56.4%) | 0.123, invalid |
| 6, 713, under `perf` | 0.136, invalid | 0.137, invalid | 0.124, invalid |
| Peak memory with 4 cells; with 6, in MB | 327 to 364; 479 to 485 | 315 to 361; 484 to 506 | 419 to 473; 543 to 555 |

Both together saved 5 to 21% in the four valid comparisons, and 12% on average. **Change 1 alone shows no gain here**: 1% on average in ten pairs, which scatter by 7%. It lowered the kernel's time by 17% on average, and the rest rose.
The benchmark hides most of its effect, because its phones already send in windows of 2 ms or more: with 4 cells, those threads woke 1,170 and 1,265 times a second before, and 1,148 and 1,217 times after.
With 100,000 real phones they woke 5,000 to 9,500 times instead of 8,000 to 11,600, but that run also had a third to a half fewer messages, and half the cores. So its gain at full size is unproven.

One run with `MIMALLOC_ALLOW_THP=0` (4 cells, seed 713) had 0.126 cores per cell and 358 MB. So the huge pages probably cause both most of the gain and most of the memory.

In the invalid runs, the load generator lacked CPU time. In three of them, all with change 1, it ran 270 to 440 ms late at p99, and the checker found 2 to 14 orders after an opt-out, for which it allows 250 ms.
One run without the change was as late, and passed. Seeds 712 and 713 were therefore repeated with 4 cells. Every valid run passed the checker, and the run with 100,000 phones had no such order.

## Costs

- Under load, a message on a connection waits up to 4 ms in each direction. That includes the opt-out of a phone without a datagram path; each round still reads all datagrams first. The simulator does not model this delay.
- **A loss of served share is not excluded.** With change 1, it differed by -4.2 to +2.0 points in the ten valid pairs, and by -0.6 on average, with a standard error of 0.7. With both changes the mean was -0.8.
  Builds with equal decisions differ by 2 points in this benchmark. A delay of 2 ms on average is an unlikely cause, but only more runs can show that.
- A replica needs 60 to 120 MB more with 4 to 6 cells. With 100,000 phones, none exceeded 1.93 GB in the first 45 s.
- A huge page's fault can wait for the kernel's compaction of memory. No run showed that, and none had fragmented memory on purpose.
- mimalloc is C code. It compiles for 64-bit ARM, where the executable has not been run.

## Not built

The gains are shares of the process, by the profile.

| Option | Gain | Why not |
| --- | --- | --- |
| TLS session resumption | 0.5% | With forward secrecy it saves only the signature, and it needs keys for tickets |
| A cache of verified tokens | 0.6% | Too small |
| `sendmmsg` and `recvmmsg` | Under 1% | They save the system call, not the packet |
| Writes by the planner's thread, without the sender's task | About 1% | It loses the shared write for all messages of a batch |
| Routine inputs that wait for the cell's next round | About 2% | It delays acknowledgments and lease answers by up to 50 ms, and the planner measures their times |
| Metrics and path lookups without locks | 1% | Too small |
| No read buffer of 4 kB on an idle connection | 70 MB | It needs rustls's unbuffered interface |

The planners' threads still wake 4,000 to 7,500 times a second, probably because each batch, and each round's read of the datagrams, wakes every cell that has an input. The fifth row is the next step.
