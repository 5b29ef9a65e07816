# A coordinator process for 40,000 phones

## Problem

Two replicas with 4 cores and 2 GB each must carry the venue. A restart must serve within 5 s, and the venue's placement
must be recorded within 2 minutes. Meanwhile heartbeats must arrive within 350 ms, or cells change owner.

## Method

`cargo bench -p xorcast --bench coordinator_load` starts three coordinator processes, each pinned to 4 cores, with the
order log on. Scripted phones connect over TLS on loopback.

- **Placement:** 40,000 phones, 4,000 at a time, connect, enrol, and send 600 holdings in 20 reports.
- **Delivery:** one replica is killed. The 21 cells of one survivor get 940 phones each, and the reference request rate
  for 90 s; the last 65 s are measured. A model of the bus tracks what each requester decodes. Its origin has no cap,
  so its served share means nothing.

The machine was a 32-core AMD EPYC VM shared with compilers and simulations, so each figure has its load average, and no
run was repeated under equal conditions. A limit of 20,000 open files allowed only the 19,740 connections of the measured
replica's own cells. The 20,000 idle standby connections are missing from the memory figures.

## Result (load average 59 to 71)

| Measure | Value |
| --- | --- |
| Placement of 40,000 phones, 800,000 reports | 23.6 s; 153 CPU-s in all replicas; peak 429 MB |
| Restart of one replica, until a phone has its assignment | 1.50, 1.59, 1.83 s |
| The same with an empty disk | 1.82, 1.93, 2.01 s |
| The same after SIGKILL of all three | 2.76, 2.81, 2.90 s |
| Next commit after SIGKILL of the leader, 8 trials | 0.64 to 0.87 s |
| Next commit after SIGSTOP of the leader, 8 trials | 0.60 to 0.84 s |
| Idle | 0.42 cores; 13.5 control bytes/s per phone, without TCP headers |
| Peak: 61,900 transmissions/s in 29,900 orders/s | 2.0 cores in both replicas together; 952 MB; no late request |
| Planner time per transmission | 6.4 µs of CPU time; 9.9 µs with preemption |
| p99 of a round's planning | under 7.5 ms of CPU time; 10 to 15 ms with preemption |

At a load average of 140 to 210, the replicas got only 1.3 cores. Half of the rounds then used a reduced search, 0.43
requests a second were late, and there were 33 takeovers and elections. A smaller search cannot compensate for that,
because the search is only a fifth of the CPU time.

## Roofline

On the same machine, a 64 kB append with `fdatasync` takes 1.1 ms, and a 100-byte send plus its receive on one warm
loopback socket take 11 µs. By `openssl speed`, the cryptography of a handshake (two X25519 operations, a P-256
signature, the token's Ed25519 verification) takes 0.26 ms.

| Work | Bound | Measured |
| --- | --- | --- |
| Placement, disk | about 90 MB of log in 64 kB syncs: 1.5 s | 23.6 s |
| Placement, CPU | handshakes 10 s + sockets 9 s = 19 CPU-s | 153 CPU-s |
| Peak, sockets | 51,800 messages/s at 5.6 µs: 0.3 cores | half of the profile: about 1 core |

A real fill lasts hours, so placement was not optimized further; a third of its profile is handshakes and a quarter is
phone sockets. At the peak, two thirds of the socket time is in the kernel, which on loopback also runs the receiving
side, and the profile is flat. An order has only 2 transmissions, so the remaining gain is in fewer, larger orders.

## What each change gained

| Version | Load average | Placement | CPU-s |
| --- | --- | --- | --- |
| First | 121 to 154 | 146 s | 291 |
| Pooled connections between replicas | 93 to 121 | 74 s | 230 |
| Also P-256 certificates instead of P-384 | 47 to 71 | 22 s | 187 |

A mistake in the benchmark left the replicas unpinned in these three runs. The falling load explains part of the times.

- I expected `fdatasync` or the snapshots to limit placement. The profile showed 39% in one big-number multiplication,
  two thirds of it on the **heartbeat and Raft threads**. An abandoned request closed its connection, the next one needed
  a mutual TLS handshake, and the delay made more requests time out. A request now finishes in its own task and returns
  the connection to a pool.
- The same profile showed that the certificate library's default key type is P-384, which ring computes in portable C.
- Two phone threads and two planner threads instead of four each, and a 0.5 ms pause before a phone thread parks, gave
  no usable comparison: the load average was 140 to 210. With both, the peak took 2.2 cores, against 2.0 and 2.5 in two
  runs without them. Neither was kept.

## Decisions that were not measured separately

| Decision | Alternative | Reason |
| --- | --- | --- |
| The state is in memory, with a snapshot file after each 24 MB of log | A redb row for each record | Planners read records at memory speed, and a restart reads one file |
| The whole log is also in memory, and one thread commits groups | Commit inside openraft's `append` | A slow sync would delay Raft's heartbeats |
| Each replica has one batch in flight, and a serial number removes duplicates | A log entry for each command | Batches grow with the load, and a retry after an election is applied once |
| A command expires after 5 s | Retry forever | A phase change that failed in a partition could override a later one |
| Heartbeats, Raft, planners, phone sockets, handshakes and the API have separate threads | One runtime | A burst of 40,000 handshakes is 10 s of CPU time in front of everything else |
| Heartbeats are pipelined | Wait for each receipt, as the first version did | On a congested link, that added up to two round trips to the failure detector's delay |
| No round is planned while the phone threads lag by 200 ms | Always plan | An opt-out could be unread in a socket |
| The order log is off by default | Always on | At about 30 bytes an order, it grows by 1 MB/s on each replica |
