# One egress cap for several origins

Today's design is in [Shares instead of one lease](#shares-instead-of-one-lease) and [Many origins](#many-origins).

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

## Many origins

**Problem.** Every large real run, with 12 to 24 origins, left 10 to 25% of the cap unused ([time-account.md](time-account.md)). Three simulated cells of that crowd used 71% of it with twelve origins.

**Cause.** A trace of the claims showed that the shares hardly ever rested. Three things combined:

- The division started from nothing at every review, and gave a priority all that it could send in 50 ms. So one small grant took most shares for one round, and they then idled at its origin.
- With six or more origins, a review came only every 50 ms. A move needs three: the demand, the release and the claim.
- The only hysteresis tolerated a deficit of an eighth, and only if it did so at every origin. An eighth of five shares is none.

**Design.** The division starts from the current claims. A share that its origin can use moves only if the other origin is still the more urgent with a sixth of its rates, or four fifths between rescues.
Rates that deadlines require count in full against lower priorities. An origin reviews its claim at once when a transfer ends or a claim changes, within a token bucket of at most 1,000 messages per second. The votes and their safety argument are unchanged.

Fraction of the cap in `changing_demand.rs`, which keeps 0.4 s of grants open at random origins. 300 grants stand for 100 cells, and 20 for three. The margin alone costs 2 to 4%.

| Division and reviews | 300 grants: 2, 4, 12, 24 origins | 20 grants: 2, 4, 12, 24 origins |
| --- | --- | --- |
| Before | 97.8, 95.5, 90.7, 87.6% | 90.6, 81.1, 70.9, 68.8% |
| Early reviews; a third of the usable rate, half of the required one | 98.0, 97.9, 97.6, 96.1% | 97.2, 96.1, 92.9, 89.1% |
| A sixth and a quarter | 98.0, 97.9, 97.8, 97.4% | 97.6, 97.0, 94.4, 91.2% |
| That with 500 messages per second | 98.0, 97.9, 97.8, 96.9% | 97.6, 97.0, 93.5, 84.6% |
| A tenth and a quarter, which delays a player's grant by up to 0.5 s | 98.0, 97.9, 97.8, 97.5% | 97.6, 97.2, 95.0, 92.0% |
| **Final** | 98.0, 97.9, 97.8, 97.5% | 97.5, 97.0, 94.8, 91.5% |

The simulator, with `crowd`, 65% suspended, low renditions and seed 36003, on which the divisor was also chosen. One run each; served shares within a point are noise. The cap's use is that of seconds 5 to 60.

| Cells; origins | Cap in use, before and after | Served | Startup p99 |
| --- | --- | --- | --- |
| 3; 2 | 94.1, 97.6% | 59.1, 59.6% | 1.8, 1.9 s |
| 3; 4 | 97.2% after | 59.6% | 2.3 s |
| 3; 12 | 70.9, 95.4% | 54.8, 58.9% | 6.5, 2.4 s |
| 3; 12, with early reviews but no hysteresis | 89.4% | 56.4% | 2.9 s |
| 3; 24, before the backoff below | 49.6, 92.2% | 40.4, 57.2% | 12.6, 5.8 s |
| 10; 2, with the second row's divisors | 97.8% after | 63.4% | 3.1 s |
| 10; 12, the same | 95.4% after | 62.9% | 2.9 s |

The 24 origins used to send one at a time, because their pieces of credit exceeded 3% of the cap. That limit now grows from 3% for five origins to 7% for twelve.

**Mistake: early requests fed an overload.** The first version repeated an unanswered claim every 11 ms. Twelve real origins and 2,000 phones on four cores then served 8%, and the origins lost their quorums all the time.
A share request over HTTPS costs about 350 µs at both ends together, and each one that overlaps another opens a TLS connection. The renewal had the same flaw before: late votes shortened it to 10 ms.
An early request now waits for the quorum's answers to the previous one, the interval is at least three round trips, and the renewal of many origins at most doubles. Twelve origins with 300 grants:

| Delay each way | Requests per origin and second, without and with the backoff | Cap in use |
| --- | --- | --- |
| 10 ms | 276, 228 | 97.3, 96.3% |
| 25 ms | 369, 280 | 96.1, 96.8% |
| 80 ms | 530, 280 | 92.0, 92.6% |
| 180 ms | 1,038, 518 | 68.8, 75.2% |

A renewal that stays at 50 ms sent 0.5% of the cap in the last row. With 20 grants, a delay of 10 ms already costs a quarter of the cap, so the origins of a small venue should be few or close to each other.

**Real processes.** These runs do not confirm the gain. Their machine lost 9 to 25% of its time to its host, and the run's four cores 42% in the one run that measured them. An origin has credit for 20 to 30 ms, and loses the rest of each pause.

Each origin has four capped downloads under a cap of 300 Mbit/s, and one gets SIGKILL at second 0. Means of the six seconds before and after it, one pair per run:

| Origins | Before | Now |
| --- | --- | --- |
| Four, each with `--link-mbit-s 100`; the target is 95% | 92.0, 92.4% | 94.8, 94.2%; 94.7, 92.2%; 95.3, 95.6% |
| Twelve, whose margin leaves 95% | 78.6, 58.6% | 79.9, 83.7%; 79.5, 82.7%; 88.0, 80.6% |

One cell of 500 phones without links, 113 requests, 400 Mbit/s and scale 200, one run each:

| Run | Served | Cap in use, 0 to 40 s | Startup p99 |
| --- | --- | --- | --- |
| Simulated, twelve origins | 96.5% | 91% | 1.5 s |
| Two origins on four cores | 95.6% | 77% | 8.2 s |
| Twelve on eight cores | 92.0% | 71% | 11.0 s |
| Twelve on four cores | 92.0% | 52% | 12.2 s |

No request was late. In the last run, `check` found one order after an opt-out, 2 s after a series of the host's stalls. So two real origins also stay below the simulator, for a reason that I did not isolate.

**Rejected without building.**

| Option | Objection |
| --- | --- |
| One origin for each cell | A venue of few cells could not use several origins' links |
| Loans of rates beside fixed shares | A second mechanism with the same delay, and still an idle time for each move |
| A window of one second that moves with each share, so that an idle share catches up | Bursts, and a new safety argument |

**Not done.** A paused origin cannot catch up, because more credit costs as much margin. The votes cost each origin about 1% of a core for each other origin; one pipelined connection per voter would cut that. A phone's fills still use their own connection, usually to another origin than its fetches.
I did not find out why the origins of the large run had three connections per running phone.
