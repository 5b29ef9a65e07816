# A replica's load with 100,000 phones

## Problem

With 100,000 real phones, the venue served 41% against 62% in the simulator ([time-account.md](time-account.md)). All replicas gave low renditions while a fifth of
their machines was idle, and they were at their limit on open files. The goals were half the CPU time per cell, shedding in proportion, and slack in files.

## Account

Two reference cells on four cores, at `--scale 200`, from 15 to 45 s of the halftime, per cell and second. A cell accepts 3 requests a second.

| | Messages | Packets | Packets per request | Floor |
| --- | --- | --- | --- | --- |
| Orders | 737 | 737 | 243 | One per round, if the radio could carry them |
| Lease requests and answers, order results | 328 | 328 | 108 | 140: each sharer once in 5 s |
| Progress and its acknowledgment | 294 | about 440 | 145 | 220 as datagrams, every 500 ms |
| `Status`, of which 100 are periodic | 139 | about 280 | 92 | 40, for changes |
| Decisions, grants, closes, reports | 45 | about 70 | 23 | The same |

That is 1,850 packets against a floor of about 500. The planners' threads took 110 ms/s per cell and woke 1,000 times. Rounds were 40 ms of that, at 2 ms each. Raft, the API and
heartbeats took 165 ms/s for both cells together, of which about half remains without any request.

## Fewer orders

One simulated cell each, of `reference` (seed 7001) and of `crowd` without links or highlights (seed 7002). One request is 0.3 points, so *useful bytes per frame* is the better measure of loss.
The factor is the value of an XOR that needs a further sender.

| Round, factor | `reference`: orders/s; served; useful; startup p50 | `crowd`: the same |
| --- | --- | --- |
| 50 ms, 0.95: the default | 1,046; 86.1%; 2,683; 0.13 s | 825; 68.0%; 1,932; 0.14 s |
| 100 ms, 0.95 | 871; 86.1%; 0.17 s | 596; 68.8%; 0.20 s |
| 200 ms, 0.95 | 705; 85.1%; 0.27 s | 499; 67.7%; 0.31 s |
| 50 ms, 0.8 | 704; 85.9%; 2,673; 0.13 s | 651; 67.2%; 1,922; 0.15 s |
| 50 ms, 0.7 | 555; 85.3%; 2,658; 0.15 s | 613; 66.7%; 1,885; 0.15 s |
| 50 ms, 0.6 | 481; 84.3%; 2,623; 0.15 s | 593; 66.7%; 1,880; 0.15 s |
| 100 ms, 0.8 | 574; 85.9%; 0.19 s | 477; 67.2%; 0.20 s |

The rows with a lower factor also let an order have 48 transmissions instead of 24. In `reference`, they raised the busiest phone's upload by up to 100%.

I had guessed that rounds four times as long would halve the orders. They remove a third, because nearly every triple has its own sender. **No setting halves the orders for free**: a longer round
costs startup, and a lower factor costs served share. So the default is unchanged, and a planner moves along both axes only when its rounds are late:

| Effort | Round | `reference`: orders/s; served; startup p50 | `crowd` |
| --- | --- | --- | --- |
| 1 | 50 ms | 1,046; 86.1%; 0.13 s | 825; 68.0%; 0.14 s |
| 0.7 | 110 ms | 662; 85.6%; 0.22 s | 547; 67.5%; 0.26 s |
| 0.4 | 150 ms | 483; 84.8%; 0.31 s | 445; 67.2%; 0.32 s |
| 0, which searches only pairs | 150 ms | 337; 79.5%; 0.33 s | 410; 65.1%; 0.33 s |

The last step loses five points for few orders, and a saturated cell used to stay there. The effort now falls below 0.4 only as far as originals are shed.

| Not built | Why |
| --- | --- |
| Orders on the radio | Every sharer would wake for every round: 14,000 wakeups a second in a cell instead of 1,000 |
| Long rounds of delayed orders, with a short round inserted for each new request | It would keep the startup, but gains only the first three rows' third, and reports settle rounds in their order |
| Progress as datagrams, dropped if a message on the connection has overtaken them | 8% of the packets. A single loss would make a request look silent for a second |
| `sendmmsg` | It saves the system call, not the packet |

## Shedding

The old rule shed once a sixth of the rounds were 30 ms late, and added a fifth every 500 ms. On a machine that is 80% busy, that is the normal wait for a core, so it ended at no originals.
The real harm of a late round is an idle bus, and that begins only when the delay exceeds the lead of the orders. A round is now planned as early as it is long, so the longest ones tolerate 150 ms.

The shed share is proportional to the standing delay, as in CoDel: the lower median of two windows of 500 ms. An integrating controller was rejected without a trial,
because accepted requests keep the load for 20 s, in which it would reach its limit.

**The first thresholds failed with 100,000 phones**: originals shed from 100 to 200 ms, and all requests refused from 200 to 400 ms. That run, with unequal links, served 36.6% against 58.9%, and played only 75.6%.
From 4 to 6 s, 93% of the requests were refused, and those refusals still took 0.2 to 0.3 s. I had assumed that requests cause the queue, but it was there in the first second, and stayed without them.

| Cause | Change |
| --- | --- |
| A cell planned one round in each turn of its thread, so turns over 150 ms idled the bus (68% in use) | The lookahead follows the median delay, and a turn has up to five rounds. Delayed orders now carry lease requests |
| It had 5 ms for admissions in each turn, which is about one. Eight requests a second then queue without limit from turns of 125 ms, however much CPU is free | 20 ms |
| The refused share followed that wait, and fell slowly | It starts at 700 ms, and follows the delay down at once. Shedding goes from 200 to 500 ms |
| The refusals cleared the peers' overload flags, so a replica with 33% steal gave them all of its cells | A peer's flag counts for 10 s |
| Highlights made most phones withdraw pieces. Each change cleared a column of every clip's matrix, and each admission and refresh listed all withdrawn pieces again | Only the phone's own bits are cleared, and the lists are kept. [Highlights need fewer messages](highlight-messages.md) |
| Each of 24 archives could pull from the leader 50 times a second | Together at most 200 times |

These were found from one run's records and profile, and were not measured separately. A replica's process spent a tenth of its time in `malloc` and page faults. Another allocator was not tried, because
the same executable runs the harness's 1,000 phones per host.

### The second run was no better

With all of those, at f8b10073 and with 12 origins, the venue served 31.0% against 59.3%, and played 74.3%. That is below both earlier runs, of which the first had no links and lacked its 17 worst hosts.

| Requests of | Median decision | Originals | Low renditions | `Overloaded` | Timed out |
| --- | --- | --- | --- | --- | --- |
| 1 to 8 s | 0.35 to 0.55 s | 18% | 77% | 4% | 1% |
| 8 to 12 s | 0.7 to 1.5 s | 10% | 49% | 31% | 9% |
| 12 to 16 s | 0.8 s | 0% | 6% | 92% | 2% |
| 16 to 20 s | 0.65 s | 47% | 45% | 4% | 5% |

The cycle repeats after 20 s. The refusals follow waits above 700 ms and are then fast, so they are the load control's; no counter was recorded that proves it. What the run shows:

- **The queue grows even with few originals, and drains only when requests are refused.** So a low rendition costs the replica nearly what an original does, and shedding originals loses served share for little relief.
- The machines were full: 38% user, 35% kernel, 10 to 26% stolen, 14% idle. The planners got 1.5 cores for 160 requests a second, or 9 ms per request, with everything that it causes. Orders were down to 250 to 430 a second per cell, yet a replica still sent 50,000 packets.
- The profile is flat again. Its top is the admission: `get_record` for every phone of a new clip, `schedule_bus` and `compute_schedule`.
- Waits above 500 ms add load: each waiting phone sends its standby five reports a second, and a request that times out has had its admission for nothing.
- The origins received 35 to 40 MB/s, also before the halftime. If that is their archives, the log has 3 MB/s, which only the highlights' withdrawals and placement reports can explain.

Next, in this order. None is built, because two changes of the controller without a reproduction have already failed:

1. Reproduce it with two `crowd` cells with links and highlights, and replicas limited to 0.075 cores per cell. Record the replicas' metrics in large runs, above all the messages by kind.
2. Refuse a request by its own wait, near 400 ms, instead of a random share that follows the median a second late. That refuses only the excess, and keeps the wait below the phones' timeout.
3. Make the admission cheap: read a cell's records of a clip from one array, and keep a clip's holders for a while after its last request.
4. Defer withdrawals and placement reports during a burst.

[overload.md](overload.md) has the outcome of the first three.

## The gap to 0.4.0

Two reference cells, with their 2,000 phones, on real processes. One run each, on a machine whose other cores were saturated.

| | 4 cores: served; phones at halftime; idle phones | 2 cores: served; startup p50 |
| --- | --- | --- |
| 0.4.0 | 84.1%; 914 ms/s; 84 ms/s, 1,570 wakeups/s | 83.6%; 0.21 s |
| d54ec849 | 84.4%; 1,062 ms/s; 222 ms/s, 5,650 wakeups/s | 72.6%; 0.24 s |
| With long rounds and proportional shedding; the host was about half as fast | | 78.9%; 0.56 s |
| With the lookahead and the timer of 2 s, before the least effort of 0.4; equally slow | 80.3%; 865 ms/s; 140 ms/s, 3,670 wakeups/s | 74.2%; 0.61 s |

The last run on 4 cores had the same decisions as d54ec849, except from 30 to 36 s, when phones reported their planner as unresponsive. I suspect a stall of the shared machine, but did not show it.
A repetition served 83.6%. Their planners took 179 and 193 ms/s and woke 1,310 and 1,630 times a second, against 186 and 1,820 with 0.4.0. **The replicas' CPU time per cell is not halved**: 157 and 165 ms/s against 148, with the archives' pulls that 0.4.0 lacks.

So the gap is real, but only where phones and replicas share saturated cores. The phones' whole increase is their idle cost: two more wakeups a second each. Those are the timer of 1 s that detects a
suspension, for which tokio's timer wheel wakes twice. The extra load made rounds late, and the old rule shed originals. The timer now has 2 s.

## Files

45,000 running phones with two connections each are 18,000 on each of five replicas. A takeover needs the sharers and the requesters, and nothing from the others. Above three quarters of its limit, a standby
therefore closes those others for 10 minutes. They return with a request, when they start to share, or when their planner's connection ends. By arithmetic, that leaves 15,300 connections with 70% sharers.
A failed replica adds only its own 2,700 phones that do not share, over four replicas: 16,000. Its sharers are connected already, and open no further standby.
The second large run had more: each replica's host had 15,500 to 16,000 sockets at 12 s, and 17,800 to 20,400 at 40 s. Suspended sharers stay for 22 s, which the arithmetic ignores. No replica failed in that run.

| Option | Verdict |
| --- | --- |
| A standby only for requesters | Rejected. An idle sharer does not notice a power loss for 10 s or more, so the new planner would have no senders |
| A standby channel of datagrams, without a file | Not built. It would halve the files, but grants and blocked UDP need a connection |
| A new standby for every phone after a failure | Rejected: 22,500 files. A phone connects to a further replica only when all of its own are unreachable |

A standby with under half of its planner's phones waited 2 s before a takeover. It now also compares the sharers, or a mass opt-out would have caused that wait.

## Against 0.4.0 on a quiet machine

`scripts/measure-control-plane` and `scripts/measure-data-path` ran release builds of 0.4.0 and of a6cd8837 alternately, three times each, on 32 AMD EPYC cores. The later two runs of each had to wait for the host.
Each commit generated its own reference cell, from one seed.

| | 0.4.0 | a6cd8837 |
| --- | --- | --- |
| Served, % | 87.9, 87.9, 87.4 | 87.9, 87.9, 87.9 |
| Startup p99, s | 0.38, 0.34, 0.35 | 0.42, 0.47, 0.44 |
| Halftime: replicas, ms/s | 189, 229, 223 | **258, 307, 276** |
| Halftime: their packets/s | 3,041, 3,076, 3,056 | 3,585, 3,551, 3,548 |
| Halftime: phones, ms/s | 889, 1,068, 1,022 | 1,107, 1,245, 1,124 |
| Idle: phones, ms/s | 53, 70, 63 | 116, 105, 124 |
| One multicast sender, Gbit/s | 0.38, 0.40, 0.41 | 1.62, 1.61, 1.62 |
| Idle sharer beside it, % of a core | 22.5, 23.4, 26.8 | 0.05, 0.04, 0.12 |
| Multicast request: CPU s; bytes written per byte | 1.50, 1.53, 1.68; 2.1 to 2.3 | 0.75, 0.79, 0.88; 1.2 |
| Request with XORs: the same | 2.13, 1.82, 1.68; 2.0 | 0.92, 1.24, 1.01; 1.5 |
| Origin on 2 cores at 1 ms per read, Gbit/s | 0.50, 0.49, 0.50 | 8.3, 7.2, 5.9 |

The data path has gained in every row. The replicas take a quarter more CPU time than with 0.4.0, where the goal was half.
