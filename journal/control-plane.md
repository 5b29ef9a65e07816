# A cheaper control plane

## Problem

With 40,000 real phones, replicas of 4 cores saturated on packets before any fault, and took cells from each other. One
reference cell of 0.2.0 needs 5,600 packets a second at halftime and 2,200 with no request open. A lease also counted
from the arrival of its renewal, so a renewal that a partition had delayed allowed an order 6 s after an opt-out.

| Per second, one cell | 0.2.0 | Now | Floor |
| --- | --- | --- | --- |
| Orders, and their packets | 1,250; 2,500 | 1,250; 1,250 | 20 round plans |
| Lease messages, and their packets | 350; 700 | 270; 270 | 140: each of 700 sharers once in 5 s |
| Progress reports, and their packets | 320; 960 | 170; 510 | 300 at the former interval |
| Keepalive packets | 650 | 150 | 0 |
| Heartbeat packets, counted at both ends | 720 | 360 | 240 |

Messages are counted by the simulator, and packets are derived from them.

## Changes, in the order in which they were measured

`scripts/measure-control-plane`, scale 200, one run each on a busy machine. It counts a datagram once, and a segment
between two replicas at both ends.

| Change | Halftime packets | Idle packets |
| --- | --- | --- |
| None | 5,687 | 2,360 |
| Leases on request; orders, results and leases as datagrams | 4,348 | 1,954 |
| Reports every 500 ms while nothing is due; keepalive after 60 s | 3,247 | 1,279 |
| Heartbeats as datagrams | 2,713 | 839 |

Three alternating runs on an idle machine gave 5,558 to 5,633 against 2,657 to 2,712 at halftime, and 2,184 to 2,273
against 541 to 583 idle; that shorter idle period has few keepalive probes. CPU time fell much less: the replicas' from
238 to 258 ms/s to 186 to 210, and the phones' from 512 to 557 to 422 to 466. The guess that packets are the CPU cost
was wrong on loopback. Wakeups are: 58% of the phones' samples were in the kernel's wakeup of another process, and each
order still wakes a phone. Only longer orders remove those.

Slower reports changed the served share of three simulated 2-cell venues by -0.3, -0.1 and -0.1 points.

## Leases

A lease runs from the planner's own timestamp, which the phone echoes. Adding the time that has passed on the phone
would save the request, but trusts the phone's clock. Nine of ten requests travel in an order. An idle cell renews
nothing, so its first request waits one round trip. It must keep its sharer count meanwhile, because the ledger uses
that count for phones that move in.

## Rejected

| Option | Why |
| --- | --- |
| Orders over the radio, through one phone per round | Not built. It reaches the floor, but adds the bus's queue and loss to every order, and lets one phone drop a round |
| QUIC | Not built. It acknowledges packets too |
| Progress as datagrams | Not built. Reports must stay in order with `FetchResult` and `Close` |
| Placement passes without a poll, predicted from the loss rate | 15% fewer placement messages, but the mean sender uploaded 5% more and the busiest 29%, and no clip was placed sooner |

## Overload

One real cell at 1.5 times the reference demand, with low renditions, and a CPU quota for each replica. Its planner
needs about 17% of a core. Shedding refused a random share of the originals, and a lower search effort lowered the
discount of a new sender to 0.6.

| Quota | First design: served; played | Final design: served; played; startup p99 |
| --- | --- | --- |
| None | | 62%; 99.8%; 0.45 s |
| 13% | | 38%; 99.3%; 0.81 s |
| 10% | 8%; 29%, with late requests | 29%; 98.0%; 0.85 s |
| 7%, 8% | 0%; 1%, with late requests and takeovers | 20%; 100%; 0.81 s |

No request of the final design was late, and no cell moved. The first design ran under a profiler and on a busier
host, so the table overstates the difference. 0.2.0 played 6% with a quota of 12% on a very busy machine.

These causes were removed together:

- A late order result counted as a slow bus, and moved accepted requests to the origin. Phones now say whether the radio caused the delay.
- Probes had a fixed timeout, so a delayed planner lost all its sharers.
- A delayed segment made its phone report ten times as often, which delayed more segments.
- The measure of unread input counted the thread's queue twice, and stopped all rounds at 80 ms.
- Shedding began only when most rounds were late, with 18 s of accepted work still to do.
- Heartbeats waited for the state's lock, behind a commit that waited for a planner without CPU.
- Three phones' reports replaced a planner that was only slow.

## CPU time, second round

| Change | Effect |
| --- | --- |
| Cache verified tokens and parsed configurations in the API's thread | From 17% to 13% of the replicas' time |
| Ask the replicas for the cap lease only while an origin's vote is missing; commit reports every 500 ms | Not measured separately |
| Timers on a common 50 ms grid; no polls on a standby; datagrams straight to the cell; a task for a phone's datagrams | Not measured separately |

Alternating runs against 0.2.0, on a busy machine:

| At halftime | 0.2.0 | Now | Ratio of the medians |
| --- | --- | --- | --- |
| Replicas, ms/s | 349, 358, 335 | 231, 239, 245 | 69% |
| Phones, ms/s | 860, 840, 801 | 617, 638, 675 | 76% |
| Upload p99, kB at scale 200 | 88.5, 88.6, 89.8 | 89.1, 88.5, 89.1 | 101% |
| Served, of 207 requests | 183, 184, 184 | 180, 180, 180, with the stall reserve | |

These precede the search by senders.

The goals were 50% and 67%. Two thirds of a phone's samples are user code with cold caches, spread over the runtime and many functions,
so its time follows its wakeups. Orders cause half of those. The remaining lever is longer orders, which cost served share.
