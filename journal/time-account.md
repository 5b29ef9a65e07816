# Where the time goes with 100,000 phones

## Question

One machine holds two cells of real processes, so it cannot show what limits 100 cells: the replicas' cores, the origins' connections, or
the phones' hosts. A run of `crowd` with 100,000 processes, of which 45,000 run at once, on five replicas of 4 cores answers that. It needs
one host of 4 cores per cell, and enough origins to fill the caches in minutes. A run with two cells checks the scripts first.

## First account: 45,000 phones, at commit 64474135

**The full size did not start.** Each replica needed 40,128 open files, and the hosts' hard limit is 20,000. The run with two cells could not
show that, and I had not computed it: two launches on a large cluster failed. 45 cells were the largest venue that this commit accepts.

```sh
xorcast workload generate --preset crowd --suspended-share 0.65 --first-half-s 90 --low-rendition-ratio 0.125 \
    --cells 45 --coordinators 5 --seed 36001 --output workload
```

It ran at `--scale 200` without a fault, on 74 virtual machines of 4 AMD EPYC cores: 5 replicas with `replicas_per_phone = 2`, 24 origins and
45 phone hosts. Their network is a tunnel that takes 10 to 14% of a replica's machine. `scripts/record-load` sampled every host.

| Phase | Half, 90%, last | Tail | Limit, and how it was counted |
| --- | --- | --- | --- |
| Start and publishing, by phone host | 30.3, 30.4, 30.5 s | 0.1 s | 2 s: one host uploads 500 MB, at the 0.65 CPU s/GB below, to 24 origins from 4 cores |
| Fill, by phone host, from the publishing | 72, 81, 86 s | 5 s | 2.3 s: 337 GB at 0.65 CPU s/GB on the origins' 96 cores, which full-size pieces cost. A piece has 336 bytes at this scale, and a phone's start counts too |
| Halftime, last completion by cell | 95.7, 103.2, 113.0 s | 9.8 s | Arrivals end at 89.5 s. The simulator, with free CPU time, ends at 95.7, 101.2, 105.6 s |

The halftime's length is fixed, so its work done is the figure that can approach a limit:

| | Real | Limit: the simulator, on the same files |
| --- | --- | --- |
| Served; played; coded share | 41.1%; 87.1%; 19.7% | 59.3%; 99.9%; 35.0% |
| Decision: median; slowest 1% | 0.21; 2.77 s | 0.07; 0.99 s. The median round trip is 0.06 s |
| Startup: median; slowest 1% | 0.47; 14.2 s | 0.23; 3.2 s |
| Buses; origin cap in use, first 45 s | 92%; 82% | 99%; 96% |
| Late; unfinished | 20; 1 | 3; 0 |

Shares of the machines' time, as means over the hosts. The kernel's share is mostly sending and receiving, with the tunnel:

| Phase | Hosts | Computing | Kernel | Waiting for disk | Stolen (worst host) | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Fill, to 90% | Replicas | 16 | 32 | 2 | 13 (22) | 38 |
| | Origins | 17 | 34 | 0 | 9 (35) | 40 |
| | Phones | 22 | 50 | 0 | 6 (19) | 22 |
| First half | Replicas | 15 | 29 | 1 | 8 (16) | 47 |
| First 45 s of the halftime | Replicas | 24 | 32 | 1 | 7 (16) | 36 |
| | Origins | 7 | 15 | 0 | 10 (60) | 68 |
| | Phones | 12 | 26 | 1 | 4 (13) | 58 |

No machine was full at halftime: **they waited for the replicas' state.**

| Cause | Evidence |
| --- | --- |
| Snapshots stopped the leader | The state had 120 MB, and was saved after every 24 MB of log. Each of 24 archives then read it through the state machine, which applied nothing meanwhile. Each time, the leader lagged and handed over, and its successor did the same: 18 transfers. One such series from 23 to 35 s coincides with 2,098 of the 2,155 refusals |
| Cells stayed where a lag had moved them | The replicas planned 9, 6, 0, 16 and 15 cells at time 0, and the last two reported overload for most of the burst |
| Copies of the state blocked commits | A query cloned every phone's withdrawals under the read lock. A waiting commit then blocks all planners |

The last hosts of the fill had ordinary steal (4 to 6%), so a slow machine was not the cause; I did not isolate it. Of the 148 slowest starts, 131 were
requested in the first 30 s, and their median link was an ordinary 31 Mbit/s: they waited for others. The last completion of the run was a
phone with 0.1 Mbit/s. The two phone hosts with more than 10% steal served no less than the others. The origin that lost 60% left and
rejoined the shares of the cap 79 times, and no other origin did.

### Snapshots

| Change | Reason |
| --- | --- |
| The leader reads the snapshot file itself | Applying entries no longer waits for an archive |
| An archive compacts when its entries have twice its snapshot's bytes, and the archives take turns at 50 MB/s | Snapshots were five times the log's traffic, and all came at once |
| A snapshot is due after as many bytes as the last one has, and at least 24 MB | The cost per logged byte no longer grows with the venue. The price is a longer replay after a restart |
| 10,000 entries stay in the log after a snapshot, not 100 | 100 entries were 0.4 s, so an archive that was busy storing one snapshot needed the next |

## Second account: 100,000 phones, at commit 23cfcf75

That commit has the changes above, [disconnects idle phones](suspended-connections.md), and shares the state with its readers. It also has
[messages for highlights](highlight-messages.md) that were later reverted. It took three runs, on
the same kinds of host, to reach a halftime of the full size.

| Run | Result |
| --- | --- |
| 100 cells, the workload above | No halftime. 99% of the phones were filled after about 140 s, but up to 1% of most hosts' phones never counted as filled and connected. The replicas were at their file limit, and [starved distant phones](bugs/displacement-starves-distant-phones.md) |
| 45 cells, the first account's files | **Invalid, and far worse: 22.4% served, 498 late, 48 unfinished.** Placement's relays held 146,000 connections to the origins, against 26,000 before, and the harness's link proxies ran out of files. The stuck requests then made [every cell refuse everything](bugs/overdue-request-blocks-admission.md) from 10 to 30 s. The hosts also lost 17% of their time, against 4%. No replica lagged, and the leader never changed |
| 100 cells with `--link-mbit-s 0 --link-rtt-ms 0`, which needs no proxies | Below. An uncommitted change of the harness let a host start with unfilled phones |

In the last run, at most 45,600 apps ran at once. **Only 83 of the 100 phone hosts wrote results**, so `xorcast merge` and `check` could not run,
and the figures are those of these hosts' 30,639 requests. That flatters the run: the other 17 were the worst hosts, and six of them ended before
the burst, which relieved the replicas.

| Hosts | Why they have no results |
| --- | --- |
| 4 | One phone each [crashed in `pthread_detach`](bugs/detached-thread-crash.md), which ends a host's run before the replay |
| 1 | The host could start no further thread, and a phone aborted |
| 1 | Its radio did not answer the harness for 10 s |
| 11 | 10 to 166 phones were not filled at the start, and the hosts still waited for their events |

| Phase | Half, 90%, last | Tail | Limit |
| --- | --- | --- | --- |
| Start and publishing | 30.5, 30.6, 30.6 s | 0 s | 2 s, as above |
| Fill | 102, 138, 339 s | 201 s | 5 s: 750 GB, counted as above. The last host had ordinary steal, and three phones that it did not fill |
| Halftime, last completion by host | 92.3, 95.7, 151.5 s | 56 s | Arrivals end at 89.5 s. One host replayed events up to 229 s late |

| | Real | The simulator, for the same requests |
| --- | --- | --- |
| Served; played | 41.3%; 98.3% | 62.1%; 100% |
| Served from 10 to 20 s | 22.0% | 51.9% |
| Decision: median; slowest 1% | 0.20; 0.88 s | The round trip is 0.04 s |
| First verified bytes: median; slowest 1% | 0.35; 2.2 s | Startup 0.12; 0.48 s |
| Late or unfinished; wrong hashes | 5; 0 | 0; 0 |

The five were all on hosts with more than 10% steal. Those hosts served 43.8%, and the others 40.1%, so slow hosts do not explain the gap.

| Phase | Hosts | Computing | Kernel | Waiting for disk | Stolen (worst host) | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Fill, to 90% | Replicas | 22 | 38 | 2 | 6 (10) | 33 |
| | Origins | 19 | 32 | 0 | 10 (39) | 39 |
| | Phones | 29 | 49 | 0 | 5 (44) | 17 |
| First half | Replicas | 24 | 32 | 1 | 6 (12) | 38 |
| First 45 s of the halftime | Replicas | 35 | 37 | 1 | 6 (12) | 21 |
| | Origins | 6 | 15 | 0 | 10 (50) | 69 |
| | Phones | 14 | 32 | 1 | 9 (44) | 44 |

**Now the replicas are busy.** No replica lagged, and each planned 20 cells. But all five reported overload during the burst, and an overloaded
planner gives low renditions: nearly all of the gap is originals that became low renditions. On the sampled replica, the planners' threads took 34% of
the machine, the tunnel 14%, and the API, Raft and handshakes 10%. The replicas' threads waited for a core twice as long as they ran.

### What stood in the way

1. The planners' CPU time per cell. Their profile is flat ([coordinator-scale.md](coordinator-scale.md)), so the next step is fewer messages and rounds, not
   faster functions. Shedding also starts while a fifth of the machine is idle.
2. 40,000 running phones per replica against 20,000 files. A standby that needed no connection would halve that.
3. One group of stuck requests can still stop the admission of the whole venue.
4. The harness: it runs every phone throughout the fill, which no venue does; one failed phone loses its host's results; and its proxies need 17
   files per phone. The full size with unequal links, and with a power loss, has not run.

## Third account

### Question

With fewer messages per request and fewer connections, do five replicas of 4 cores serve 100,000 phones within 3 points of the simulator, also with
unequal links and when the leader loses power? Four cells on one machine cannot load five such replicas. The cluster is that of the second
account: one host per cell is the least that keeps 1,000 processes and their links on time.

The harness changed first. A link now holds UDP sockets only while it has a connection, and apps that start in a pocket are suspended after their
fill. One host of 1,000 such phones peaked at 9,700 files, where the old proxies needed 17,000. A host starts on time with unfilled or exited
phones. One cell on 4 cores served 56.5% against 61.1% in the simulator. That trial also showed a false `placement_forgotten`: the operator's host
read the records after the last deadline, while phones resumed and reported 3 s later. All hosts now end after the last event.

### First run, at commit 2e584e33 without channels

All 129 hosts wrote results, and the run merged: the first whole result at this size. It has unequal links, no fault, and at most 45,800 running apps.

```sh
xorcast workload generate --preset crowd --suspended-share 0.65 --min-suspension-share 1 --first-half-s 90 \
    --low-rendition-ratio 0.125 --cells 100 --coordinators 5 --seed 36002 --output workload
```

| | Real | Simulated |
| --- | --- | --- |
| Served; played | 36.6%; **75.6%** | 58.9%; 99.9% |
| Refused as `Overloaded`; as `Unavailable` | 7,823; 876 | 15; 0 |
| Decision: median; slowest 1% | 0.50; 2.9 s | 0.07; 1.06 s |
| Startup: median; slowest 1% | 1.43; 11.2 s | 0.23; 1.89 s |
| Buses; origin cap in use, first 15 s | 68%; 79% | 99%; 96% |
| Late; unfinished | 371; 64 | 0; 0 |

| Phase | Half, 90%, last | Hosts | Computing | Kernel | Stolen (worst host) | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| Fill | 164, 164, 182 s | Replicas | 20 | 30 | 13 (25) | 35 |
| | | Origins | 23 | 37 | 12 (42) | 27 |
| | | Phones | 16 | 35 | 11 (41) | 38 |
| First 45 s of the halftime | | Replicas | 36 | 35 | 14 (32) | 15 |
| | | Origins | 8 | 17 | 16 (44) | 59 |
| | | Phones | 13 | 32 | 15 (58) | 39 |

| Cause | Evidence |
| --- | --- |
| Overloaded replicas refused low renditions too | 93% of the requests from 4 to 6 s were refused, none from 8 to 10 s, and up to 48% from 22 to 36 s |
| One replica gave all of its cells to overloaded ones | Its host lost 33% of its time. From 8 s on, it idled while the others planned 25 cells each |
| Two phone hosts were starved | They lost 33 and 58%, and had 319 of the 435 late or unfinished requests. They ended 28 and 87 s after the others, and all of `check`'s forgotten placements were their acknowledgments; the operator's host now [waits for the others](season-walkthrough.md#late-hosts) |
| A resumed app resolved every name of the venue | Over 100 lookups per connection to a replica took 8% of the sampled phone host, a quarter of its phones' time. They are now repeated only after a change of the network |
| 24 origins are a load of their own | Before the match, each replica received 8,900 packets a second. The fill needs that many, but a venue's halftime does not |

`check` also reported 74 orders and 10 transmissions after an opt-out. It attributes all transmissions and 45 of the orders to a late replay or a host's stall; I did not trace the other 29.

### Second run, at commit f8b10073

The same files, with 12 origins of 8 cores. A busy thread now plans several rounds per turn, refuses only after 0.7 s of standing delay, and hands over no cell to an
overloaded peer. **It was worse: 31.0% served against 59.3% simulated, and 74.3% played.** 7,189 refusals were `Overloaded`, and 2,164 `Unavailable`; 258 requests were late and 22 unfinished.
The median decision took 0.75 s. No host was starved as before, and no placement was forgotten.

All five replicas were overloaded from 1 to about 65 s. Their planners got 37% of the machine, which is 0.075 cores per cell. The tunnel took 17%, the hosts lost 7 to 23%, and a fifth was idle.
The simulator's planners need 0.04 cores per cell as a mean over the burst, on a faster processor and without any I/O. So these replicas are just too small, and the
system collapses instead of degrading: the refusals came in waves of 6, 56, 25, 50, 9 and 16% per 10 s. The phones' CPU time fell by 40% without the lookups.

### Question for two further runs

Is the replicas' CPU time the only limit at this size? Replicas of 8 cores answer that, and a power loss of the leader at 45 s leaves the first 45 s for the comparison.
The reference venue with 40,000 phones and a power loss has not run since 0.3.0, and needs 40 hosts.

### Replicas of 8 cores, with a power loss

The same files and commit, with 12 origins. The leader lost power at 48 s, and returned at 73 s. The simulation has no fault.

| | 4 cores, no fault | 8 cores | Simulated |
| --- | --- | --- | --- |
| Served; played | 31.0%; 74.3% | 40.5%; 90.9% | 59.3%; 99.9% |
| Served in the first 10 s | 22.1% | 24.0% | 46.6% |
| Decision: median; slowest 1% | 0.75; 2.9 s | 0.27; 2.9 s | 0.07; 1.06 s |
| Startup p99 | 12.0 s | 13.3 s | 1.7 s |
| Late; unfinished | 258; 22 | 406; 41 | 0; 0 |
| Buses; origin cap in use, 15 to 30 s | 77%; 90% | 93%; 78% | 100%; 97% |
| Replicas' computing, kernel, stolen, idle; first 45 s | 37, 35, 14, 14% | 30, 23, 17, 29% | |

The run was unlucky: one replica lost 54% of its time, three origins 48 to 59%, and the phone hosts that lost over 10% had 340 of the 447 late or unfinished requests.
The power loss cost about 1,700 refusals in 20 s, with that starved replica as one of the successors.

**My guess was wrong: CPU time is not the only limit.** Four replicas reported no overload for the first 13 s. Their cells still served 28 to 31% of the first 12 s, against 47 to 50% in the simulator,
and gave low renditions to the rest. The gap was the same for every link rate, and for library clips (30 against 53%) as for highlights (6 against 18%). Its cause is not known.

### 40,000 phones with a power loss

`unforecast` with low renditions and seed 9001, at scale 100 and commit f8b10073, on 5 replicas, 14 origins and 40 phone hosts of 4 cores. The leader lost power at 23 s, and returned at 48 s.
Those are the files and the layout of the run with 0.4.0.

| | 0.4.0 | Now | Simulated, without a fault |
| --- | --- | --- | --- |
| Served; played | 46% | 63.2%; 99.0% | 72.2%; 100% |
| Late | 271 | 1, by 0.3 s | 0 |
| Startup p99 | 9.9 s | 2.7 s | 0.59 s |
| Decision: median | | 0.18 s | 0.06 s |
| Buses; origin cap in use, 30 to 45 s | | 97%; 77% | 100%; 100% |

The fill ended after 138, 146 and 178 s on half, 90% and all of the hosts; the last five lost 25 to 44% of their time. In the first 45 s, the replicas computed for 35%, spent 31% in the kernel, lost 7% and
idled for 26%. Phone hosts that lost over 10% served 61.7%, and the others 64.0%. `check` attributes the late request, and 16 orders and 7 transmissions after an opt-out, to a late replay or a host's stall.

### What stands in the way

1. **Every real run leaves a tenth to a quarter of the origin cap unused**, also without links and before any overload, where the simulator uses 97 to 100%. The simulated workloads have one or two origins, and these runs 12 to 24, which the
   fill needs. Origins had up to 13,000 connections each, which is three per running phone.
   **The simulator reproduces that in 40 s.** Three cells of this crowd (seed 36003) use 94% of the cap with two origins, and 75% with `--set origin_count=12`. They serve 58.2 and 54.8%, with a startup p99 of 2.3 and 6.5 s.
   That is one run each, and three cells spread their fetches less evenly than 100. So the large runs were compared with a simulation of fewer origins, and many origins are a defect to fix before another one.
2. A decision takes three times the round trip even on a replica that reports no overload.
3. On replicas of 4 cores, the overload handling oscillates and refuses a quarter of the crowd ([replica-load.md](replica-load.md)). The earlier rule played 98%, but on unlimited links.
4. In every run, some hosts lose a third to two thirds of their time, and their phones have most of the late requests.

## Fourth account

### Question: which rule refuses the originals?

One real `crowd` cell (seed 36002, scale 200) serves 64.8%, exactly as the simulator does, and one machine's file limit allows no second cell with links. So the gap without overload needs
many cells. Twenty cells with two origins, on five replicas of 2 cores, have the load per core of the run on 8 cores, without its many origins. An uncommitted patch logs the inputs and the verdict of every admission,
in that run and in the simulator.

The run used 16 core-hours, at the code of b1be7ddf. The hosts were worse than ever: one replica lost 59% of its time, four phone hosts 45 to 60%, and the mean host a fifth.

| Seed 44002, scale 200 | Simulated | Real |
| --- | --- | --- |
| Served; played; late | 69.3%; 100%; 0 | 49.9%; 87.9%; 135 |
| Served from 0 to 10 s; from 20 to 30 s | 59.5; 66.7% | 55.7; 29.0% |
| Originals refused from 20 to 35 s: by the price; by shedding; by the origins' ledger | 32; 0; 0% | 9; 20; 31% |
| The ledger's nominal load in that time | 15 to 19% of the cap | 33 to 40% |
| Origin cap in use, first 45 s | 100% | 96% |

- **With two origins, the first 10 s are within 4 points**, where the run with twelve was 22 points short. I took that for proof that the many origins were the cause. The seeds differ, and the runs below disprove it.
- **A starved cell costs the healthy ones their originals, through the ledger.** Its accepted requests fall behind, and book the origin. The reserve for a loss of sharers had been at 56 to 61% of the cap, just below its
  limit, and rose to 72 to 77%. Cells on healthy hosts then refused 8 to 31% of their originals for it. Ignoring a starved cell's bookings would break the deadline in a later loss of sharers, so I left the rule.
- The starved replica kept its four cells, which shed half of their originals. Its peers also reported overload, and it used more than half a core, so it did not count as [starved](bugs/starved-replica-keeps-cells.md).
  I did not change that rule: at the full size its peers have no room either.
- Commits took 45 to 65 ms, and all replicas saved a snapshot of 55 MB at 14 s.
- Hosts replay every event 75 ms late, to allow for their clocks. That is most of the "three round trips" of a decision.

### Question: the full size, with the new division of the cap and the new overload control

Neither [the division among many origins](origin-cap.md) nor the queue of admissions has met more than one machine's cells. Do 100,000 phones on five replicas of 4 cores now degrade
instead of collapsing? The files and the layout are those of the second run above. The 40,000 phones with a power loss are repeated on the last code, for the manual's figures.

The run on 4 cores was saturated again, so one further run asks which size an operator needs: do replicas of 8 cores keep the deadline, with a power loss of the leader after the peak?

### Results

The three runs used 270 core-hours. The first two ran be8afc0c, and the third e8c51cd3, whose servers and phones differ only by moved code. The simulations are of e8c51cd3, with the runs' origins and no fault.

| 100,000 phones | 4 cores, before | 4 cores | 8 cores, before | 8 cores | Simulated |
| --- | --- | --- | --- | --- | --- |
| The leader loses power | No | No | At 48 s | At 51 s | No |
| Served | 31.0% | 38.6% | 40.5% | 50.1% | 59.2% |
| Played | 74.3% | 89.5% | 90.9% | 99.0% | 100.0% |
| Late; unfinished | 258; 22 | **398; 15** | 406; 41 | 121; 41 | 0; 0 |
| Startup: median; p99 | ; 12.0 s | 1.6; 13.0 s | ; 13.3 s | 0.5; 7.4 s | 0.23; 1.8 s |
| Served in the first 10 s | 22.1% | 27.3% | 24.0% | 28.7% | 46.9% |
| Origin bytes against the simulator's, first 50 s | | 99% | | 99% | |
| Replicas' computing, kernel, stolen, idle; first 45 s | 37, 35, 14, 14% | 39, 38, 11, 13% | 30, 23, 17, 29% | 26, 24, 14, 37% | |
| Phone hosts that lost over 10%; the worst | | 23; 56% | | 51; 55% | |

Each column is one run on other hosts, so the gains cannot be divided among the changes, or told from luck. The replicas of the second column lacked AVX-512.

- **The cap is now used, and the refusals no longer come in waves.**
- **Four cores remain too few.** The planners' three threads were always busy, and got 1.9 cores. Rounds took 0.3 of those; most went to admissions and 30,000 messages a second. The tunnel took a quarter of the machine.
  Decisions took 1.2 to 1.4 s from 10 to 30 s, and 2,453 timed out. More requests were accepted than before, and more were late: 338 of the 413 had waited over 0.5 s for their decision.
- **The first 10 s are still 18 points short, with a full cap and idle cores.** So neither the origins nor the CPU explain that. This seed's six highlights are hardly placed, so the ledger is probably at its limit from the start.
  It is the first suspect, as in the run of twenty cells, but these runs did not log the admissions.
- **I started the run on 8 cores too early.** 1.5% of the phones were not filled. `check` also reports 205 transmissions of absent phones, the first at the replay's start, which I attribute to that.
- Of that run's 77 requests that were over 10 s late or unfinished, 61 had a move within 30 s before or 20 s after them. Those that I sampled had gone to two cells, and the host of one lost 55%. Hosts that lost under 10% served 52.0%, with 48 late requests.

| 40,000 phones; the leader loses power | 0.4.0 | Before | Now | Simulated |
| --- | --- | --- | --- | --- |
| Served; played | 46%; 87.5% | 63.2%; 99.0% | **60.5%; 95.8%** | 71.4%; 100% |
| Late | 271 | 1 | **108** | 0 |
| Startup p99 | 9.9 s | 2.7 s | **5.8 s** | 0.62 s |

**That run is worse than the previous one.** Three phone hosts lost 38 to 40%. All late requests were on the seven hosts that lost over 10%; the other 33 served 62.2%, and had none. The power loss came at 35 s instead of 23 s.
In the next 12 s, every cell refused some requests, 500 in all, although only one surviving replica stayed overloaded. The starved cells' bookings probably filled the ledger. I cannot exclude a regression.

No run delivered a wrong byte, or forgot a placement.

## Fifth account: release 0.5.0

One run of each size at f8b70850, without a fault, on the files of seed 36002. An uncommitted patch logged each admission's verdict.

| | 20 cells, replicas of 4 cores | Simulated | 100 cells, replicas of 8 cores | Simulated |
| --- | --- | --- | --- | --- |
| Served; played | 56.0; 99.5% | 56.7; 99.9% | 54.8; 96.8% | 59.2; 99.9% |
| Startup: median; p99 | 0.37; 2.4 s | 0.23; 2.1 s | 0.50; 4.2 s | 0.23; 1.8 s |
| Late; unfinished | 0; 0 | 0; 0 | 216; 58 | 0; 0 |
| Orders; frames after an opt-out | 0; 0 | 0; 0 | 5; 2 | 0; 0 |

The rest is the larger run. Its median decision took 0.29 s, and the slowest 1% over 1.5 s.

| Phase | Half, 90%, last | Limit | Hosts | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fill, by host | 181, 182, 203 s | 7 s: 750 GB at 0.65 CPU s/GB on 72 cores | Origins | 25 | 41 | 0 | 2 | 32 |
| Halftime, last completion by cell | 97, 103, over 120 s | The simulator: 97, 102, 104 s | Replicas, first 45 s | 32 | 29 | 0 | 6 | 33 |
| | | | Origins | 7 | 14 | 0 | 5 | 74 |
| | | | Phones | 15 | 35 | 1 | 3 | 46 |

Three phone hosts lost 29 to 46% of their time, and all but one of the late requests touched their cells. 94 of those belonged to healthy phones, most of which had moved into a starved cell and were accepted on an unmeasured link.
Served share was lost in the first 3 s, when slow commits let the ledger overshoot, and later to the starved cells' bookings.

| A replica with 20 cells and 127 requests a second, first 45 s | Cores | Messages a second | |
| --- | --- | --- | --- |
| The process | 3.2, or 0.16 per cell | All | 36,500, or 280 per request |
| The planners' threads | 2.4 | Orders; their results | 13,400; 1,200 |
| Of those, the rounds: the limit | 0.8, or 0.04 per cell | Progress; its acknowledgments | 5,300; 5,300 |
| Handshakes, API, Raft and the replica's thread | 0.2 each | Leases | 4,100 |
| The host, with its tunnel | 4.9 | `Status`; fetches with their results | 1,800; 1,700 |
| | | Placement | 2,500; 5,500 in the first 10 s |

Commits took 150 to 280 ms in the first 5 s. The leader's interfaces counted 377 MB/s in the first 10 s, and its memory peaked at 3.6 GB, against 47 MB/s and 1.9 GB for a follower. Each replica's host had 18,000 to 20,400 sockets.

## Sixth account: halving a replica's cost

All runs have the crowd of the fifth account with the new seed 48001, 12 origins of 6 cores, and one host of 4 cores per cell. The replay starts at least 240 s after the hosts.

### Question: where does a replica's time go after the bug fixes of 0.6.0?

One machine holds two real cells, so it shows neither a replica's profile with 20 cells nor what the leader of 100,000 phones sends. The run had commit 5b214e89 and replicas of 8 cores, which are not saturated, and used 107 core-hours.

| | Real | Simulated |
| --- | --- | --- |
| Served; played | 64.8; 99.7% | 65.4; 99.9% |
| Startup: median; p99 | 0.41; 2.7 s | 0.26; 2.1 s |
| Decision: median; p99 | 0.16; 1.4 s | 0.07; 1.1 s |
| Late or unfinished; orders after an opt-out | 0; 0 | 0; 0 |
| Fill, by host: half, 90%, last | 136, 136, 139 s | |
| Last completion, by cell | 96, 101, 106 s | 96, 101, 106 s |
| Replicas' hosts, first 45 s: computing, kernel, stolen, idle | 18, 44, 0, 37% | |

**No host lost any time, and these hosts were faster than those of the fifth account.** The unchanged design took 0.07 to 0.13 cores per cell, and commits took 14 to 19 ms. So absolute figures from different days
cannot show a gain, and the comparisons below run both versions on the same hosts.

- **Packets cost more than the process.** The hosts spent 3.5 cores in the kernel and the tunnel, of which the replica's own share was 0.5. A third of the 57,000 packets a second carried no message.
- A request cost 308 messages, and 324 with the replies to `Echo`, which the metrics missed.
- The interface counters see each packet twice, before and after the tunnel, so the leader's 377 MB/s were about 190.
- Rounds were 22% of the process, admissions 10%, TCP reads and writes 13%, datagrams 6%, and waking threads 8%. The API, handshakes, Raft and its log took 4 to 5% each.
- The leader kept 1 GB more than the followers from the fill on, and peaked at 3.7 GB when the archives fetched a snapshot.
- Eight cells moved between healthy replicas in the first 45 s, and the replica that then had 23 cells held 19,500 files.

### Question: do five replicas of 4 cores now serve the crowd, also when the leader loses power?

[The benchmark](replica-benchmark.md) has neither the tunnel, nor the other cells' commits, nor takeovers. Six further runs on three sets of hosts used 490 core-hours. The letter names the set.

### Results on replicas of 4 cores

| Build | Hosts | Power loss | Served | Played | Startup p50; p99 | Late or unfinished | Cores per cell | Messages per request | Commit, first 5 s | Leader's memory at 45 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Simulated, a4d25a06 | | | 65.3% | 99.9% | 0.27; 2.3 s | 0 | | | | |
| **0.5.0** | B | | 52.5% | 82.4% | 0.91; 13.4 s | 569 | 0.083, saturated | 264 | 37 to 58 ms | 2.4 GB |
| a4d25a06: all changes but the following | B | | 58.4% | 96.0% | 0.56; 6.1 s | 21 | 0.078 | 183 | 36 to 48 ms | 1.9 GB |
| 752e1e75: [no takeover by an overloaded standby](bugs/overloaded-standby-takes-cells.md) | C | | 63.1% | 99.6% | 0.49; 3.2 s | 0 | 0.078 | 175 | 28 to 56 ms | 1.9 GB |
| **b6020f9b**: late renewals only under load | C | | **64.0%** | **99.6%** | 0.44; **2.9 s** | **0** | 0.077 | 183 | 25 to 31 ms | 1.9 GB |
| An earlier merge, before the late renewals | A | At 22 s | 59.7% | 99.2% | 0.51; 4.0 s | 1, by 0.15 s | | | 33 to 50 ms | |
| 752e1e75 | C | At 21 s | 60.2% | 96.0% | 0.55; 8.2 s | 3, by up to 1.2 s | | | 20 to 27 ms | |

The run of b6020f9b also had [one patch](bugs/silent-requests-suspend-planner.patch) for cells with many stalls. The leader returned 23 s after each power loss.
0.5.0 sent 18 orders after an opt-out, and no other run did. No run had a wrong byte or forgot a placement.

**No phone host or origin was starved**: none lost 2% of its time in the burst. The replicas' hosts lost 0 to 10%, more when they were fuller. Only the first two real rows share their hosts, and each row is one run,
so the step from 58.4 to 63.1% can be the hosts' as well as the fix's. The two runs with a power loss show how much single runs vary.

The account of b6020f9b. A decision took 0.20 s at the median, and 1.6 s at p99.

| Phase | Half, 90%, last | Limit | Hosts | Computing | Kernel | Disk | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fill, by host | 159, 163, 172 s | 7 s, as above | | | | | | |
| Halftime, last completion by cell | 96, 102, 106 s | The simulator: 96, 101, 106 s | Replicas, first 45 s | 33 | 40 | 0 | 2 | 24 |
| | | | Origins | 6 | 10 | 0 | 0 | 83 |
| | | | Phones | 12 | 18 | 1 | 0 | 69 |

The last cells end with the simulator's, because their last requests arrive last. Served share is lost from 20 to 30 s, at 51.6 against 60.1%, when the hosts are fullest.

| A replica, first 45 s | Cores | Messages per request | |
| --- | --- | --- | --- |
| The process | 1.55 | Orders; their results | 61; 8 |
| The planners' threads; of those, the rounds | 0.95; 0.50 | `Progress`; its acknowledgments | 29; 9 |
| Connections; handshakes | 0.17; 0.12 | Leases | 26 |
| API, Raft and the replica's thread | 0.3; 0.4 at the leader | `Status`; echoes and their replies | 10; 10 |
| The host, without the process: mostly the tunnel | 1.4 | Fetches and results; all others | 8; 22 |

### The same machine, alternately

`xorcast-bench` with 20 cells and release builds, seeds 48201 to 48203. Both servers had the new phones, which use none of the omissions that need a new replica. Every run passed the checker.

| | Cores per cell | Messages per request | Served, % |
| --- | --- | --- | --- |
| A quiet machine: 0.5.0 | 0.089, 0.093, 0.096 | 295, 282, 288 | 54.8, 53.5, 61.7 |
| 7f7a5ffe | 0.076, 0.078, 0.075 | 179, 173, 180 | 54.2, 52.7, 61.1 |
| Own cores of a busy machine: 0.5.0 | 0.092, 0.086, 0.092 | 288, 282, 291 | 55.0, 53.5, 61.5 |
| 752e1e75 | 0.065, 0.062, 0.060 | 176, 171, 181 | 54.0, 53.0, 61.8 |

**The process is 18 to 31% cheaper, not half.** It is below 0.08 cores per cell, but on these processors 0.5.0 needs only 0.09. No single change's gain in CPU time exceeded the noise of 10%, and none was timed alone three times on a quiet machine.
With one reference cell, the replicas gained nothing: 191, 240 and 199 ms/s against 172, 186 and 213. Idle, they took 76 to 88 ms/s against 61 to 73, for the echoes.

In the simulator, at 01d03aac against 5b214e89 over six seeds, `reference` lost 0.10 to 0.15 points, and `crowd` 0.57 (from -0.3 to 1.5). [Late renewals](lease-messages.md) were over half of that in the two worst seeds, so they now wait for overload.
At b6020f9b, `crowd` lost 0.18, 1.06, -0.58, 0.37, 0.96 and 0.34 points, or 0.39 ± 0.24, which misses the goal of 0.3. `reference` lost 0.11 to 0.15.
Seed 48000088 of `random-pauses` then had three late requests, which it had at neither earlier commit, and `random-links` failed 21 of 200 seeds against 20. Neither was traced.
An early version of the fuller orders, together with the first report rules, had cost the simulated 100 cells 1.1 points, which runs of 2 to 6 cells had not shown.

### What stands in the way

1. **The tunnel costs as much as the process**, about 35 µs per packet, and 40,000 packets a second remain for 22,800 messages. Only fewer packets lower that.
2. **183 messages, against a goal of 120.** A first segment needs about one sender per piece ([orders](order-count.md)), 13 reports per request are news ([reports](progress-reports.md)), and a lease of 5 s needs 11 renewals ([leases](lease-messages.md)).
3. **Rounds are a third of the process**, and their cost is the XOR search and cache misses ([admission-cost.md](admission-cost.md)). Fewer rounds would start clips later.
4. **Four replicas of 4 cores are too few.** After a power loss, each survivor has 25 cells and 27,500 messages a second, and the busiest hosts idle for under a fifth of the time. The runs lost 5 points, and had late requests on healthy hosts.
5. **The leader plans as many cells as the others**, although it also feeds twelve archives and four followers.
