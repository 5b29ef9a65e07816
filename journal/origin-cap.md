# One egress cap for several origins

Today's design is in [the last section](#shares-instead-of-one-lease).

## Problem

The cap belongs to the venue, and the envelope includes the loss of one origin of two. Admission counts on the whole cap,
served in priority and deadline order. The origins together must never exceed it, and a survivor must get all of it within
a fraction of a second.

## Options

Only the last was built. The others were rejected by argument.

| Option | Objection |
| --- | --- |
| A fixed share for each origin | A crash halves the capacity that admission counted on |
| A share by demand, and all of it when the other origin is silent | A partition between the origins doubles the egress. Spare traffic at one origin can run while Rescue waits at the other |
| A lease in the Raft log | An election stops the origins. Without a quorum they stay stopped, when phones depend on them most |
| One origin hands byte credits to the others | It still needs an elected origin, and adds a round trip to each chunk |
| **One origin sends at a time, under a lease** | Every origin needs a link for the whole cap, but a survivor needs that in any design |

An origin holds the lease with the votes of all other origins, or of a majority of the replicas. The votes are soft state,
outside Raft. `xorcast-origin-core/src/lease.rs` has the safety argument. The price is 1% of the cap, for the rejections
and keepalives of the other origins.

## The limiter

A token bucket with rate r and burst b sends up to r + b in a second, so it would have to run below the cap: by 2.5% for a
25 ms burst, plus one chunk. A sliding window over the last second enforces the cap exactly, and the bucket then runs at
the whole rate. With 32 phones over loopback TLS, the payload rate was 1.242 to 1.249 GB/s in 5 transfers of 1.3 s under a cap
of 1.25 GB/s (`cargo bench -p xorcast-origin -- reference_cap`, 8 threads of a shared AMD EPYC VM). With a checksum
at each read, it was 1.174 to 1.248 GB/s.

## Failover

Real processes, one cell of 150 phones at scale 50, a cap of 2.5 MB/s, one run each. All promises held. The lost time is
the shortfall against the 2.45 MB/s of the neighboring seconds.

| Fault on the lease holder | Egress in the affected seconds, MB | Lost time |
| --- | --- | --- |
| SIGKILL | 1.33 | 0.46 s |
| ... its restart 8 s later | 1.99 | 0.19 s |
| SIGSTOP | 1.08, 1.80 | 0.82 s |
| ... SIGCONT 8 s later | 1.87, 2.29 | 0.30 s |

In virtual time, 200 random schedules of pauses, restarts, one-way partitions and delays of up to 600 ms never gave two
holders or a second above the cap (`cargo test -p xorcast-origin-core`).

## Mistakes

- The first crash run killed the standby, because the workload generator drew the origin at random. It tested nothing.
- Equal deadlines were served in arrival order. In simulation, a phone's small repair then waited behind its own large
  grant. A phone's own fetches now go first, the smallest first.
- A restarted origin took the lease back before it had copied the clips that it missed. It now asks the other origins
  only after its first comparison with the catalog.
- Clips were verified only when opened or encoded. In an independent check, files damaged under a running lease holder were
  served indefinitely: 7 requests failed and 33 were late. Every read now checks a CRC-32, and a mismatch reloads the clip.

## Open

Symbol hashes are computed in the sending task. A query for a whole 150 MB clip delays later transfers by about 0.1 s.

## Shares instead of one lease

Everything above describes releases up to 0.4.0. In a run of 40,000 real processes with 14 origins, the lease was acquired 249 times, and
the origins sent 41 to 48% of the cap during the burst: any phone that timed out twice moved the venue's only lease. The lease also
needed a link for the whole cap at every origin, so further origins added nothing.

The cap is now 64 shares, each with the old lease's two quorums. All origins send at once, and a phone's failover moves nothing: an origin
gets shares only for authorized bytes that fit its connections' windows. Bids, turns, the inference from returning phones and the
latency classes are gone. Only the last option was built.

| Option | Objection |
| --- | --- |
| A fixed share for each origin, which survivors take over | Admission counts on the whole cap in order of urgency. An origin that phones cannot reach, or that lacks a clip, would strand its share |
| The lease's holder hands out rates | Its crash stops all origins, and so does a partition between it and the others |
| Each voter hands out rates, and an origin uses the median | Unsafe: with three voters, three origins can each get half from two of them |
| **Indivisible shares, each voted to one origin** | Any two quorums have a voter in common. A move idles one share for a round trip |

The replicas' answers relay the origins' claims, so origins that cannot reach each other still divide the shares by urgency.

**The margin.** One origin's sliding window is exact, but the windows of several origins with changing rates are not. Handing the window's history over
with each share would cost about 45 ms of that share for each move, by my estimate. The rates instead sum to the cap less all credit: 8 ms of burst, a
chunk of at most 12 ms and a piece for each origin. With 0.5% for keepalives and rejections, that is 1.4% of 10 Gbit/s, and about 3% of a scaled cap, where the lease cost 1%.
Admission counts on 90% of a cap of a few pieces per second, which a piece for each origin would break. Below 33 pieces per second and origin,
an origin therefore sends only with all shares, under the exact window.

Real processes on two cores: four origins with `--link-mbit-s 100` under a cap of 300 Mbit/s, each with four capped downloads. One gets SIGKILL at second 0.

| Percent of the cap | Seconds -6 to -1 | Second 0 | Seconds 1 to 6 |
| --- | --- | --- | --- |
| Run 1 | 96.6 to 96.9 | 86.9 | 96.5 to 96.9 |
| Run 2 | 96.4 to 97.2 | 85.5 | 96.5 to 97.3 |

That run limits the links in the origins, not in the network. In virtual time, 300 random schedules of pauses, restarts, one-way partitions and delays,
100 of them under a tiny cap, never gave more than 64 shares or a second above the cap.

Simulated served shares in 4 cells, in percent:

| Preset | Seeds | Lease | Shares |
| --- | --- | --- | --- |
| `reference`, one origin | 11 to 13 | 85.7, 85.8, 86.1 | 85.7, 85.8, 85.9 |
| `reference`, two origins | 11 to 13 | Not run | 85.5, 85.7, 85.7 |
| `unforecast`, one origin | 11 to 13 | 76.2, 79.5, 79.1 | 76.3, 79.8, 79.1 |
| `crowd`, two origins | 11 to 16 | 21.8 on average | 21.8 on average |

`crowd` ran before admission used the phones' links, and had late requests with both: 75 and 75. Its startup p99 for phones with short round trips was worse with shares in
five of six seeds, 3.7 s against 2.9 s on average, and 3.1 s with a single origin. The p99 over all phones was worse in three. I did not find the cause. One guess is that a
phone's attempts at two origins now both get data. Forty `random` schedules with three origins passed, and so did the `demo` preset on real processes with three origins and a crash.

**Mistakes.**

- With round trips of 360 ms, votes expired 15 ms before the next arrived, and no origin served. Letting such origins serve through the gaps failed too: early
  requests closed one origin's gaps, the other yielded to it, and the requests slowed down again. An origin now renews at half of what a vote has left on arrival.
- An origin redirected its phones 100 ms after its quorum had lapsed. At a load average of 130 on 20 cores, three tests got `Unavailable` from origins that had
  only been descheduled. The wait is now 200 ms of rounds, in which a pause counts as one round.

**Not done.** `xorcast run` and `simulate` cannot limit an origin's link.
`status` infers an unreachable origin only from fetches, no longer from fills.
