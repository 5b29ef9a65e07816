# Faults on real processes

## Problem

The simulator models Raft, TCP and disks. Elections, reconnects, half-open connections and restarts from disk exist only in real processes, so every fault of the envelope also has to pass there, under load.

## Method

```sh
cargo test --release -p xorcast --test system faults::full -- --ignored --test-threads 4 --nocapture
```

Each scenario has 600 phone processes in 3 cells, so that each replica plans one, and a burst of 45 s. Most faults start at 18 s. A scenario takes about 90 s and 9 GB of disk.

A run in which nothing is accepted keeps every promise. Each test therefore also requires an accepted request that is open when the fault starts, requests served near the end of the burst, and, inside the envelope, a served share above 40%.

## Results

First run: commit 1971df3, dev profile, 338 requests, four scenarios at a time on a shared 32-core VM with a load average of 100 to 140. Each ran once, and all passed. `quorum_loss`, `total_crash` and `total_opt_out` are beyond the envelope, where lateness is permitted. `tolerated_total_opt_out` has `tolerated_sharer_loss = 1` and an origin of 800 Mbit/s.

| Scenario | Served | Coded | Longest wait | Slowest refusal | Late |
| --- | --- | --- | --- | --- | --- |
| `cell_outage` | 88.2% | 56.2% | 19.07 s | 0.08 s | 0 |
| `first_origin_crash` | 97.3% | 72.2% | 18.54 s | 0.05 s | 0 |
| `follower_crash` | 97.3% | 71.9% | 18.29 s | 0.05 s | 0 |
| `follower_partition` | 97.6% | 71.6% | 18.45 s | 0.05 s | 0 |
| `follower_partition_inbound` | 97.0% | 71.9% | 18.56 s | 0.06 s | 0 |
| `follower_partition_outbound` | 97.3% | 72.5% | 18.47 s | 0.05 s | 0 |
| `follower_pause` | 97.3% | 71.9% | 18.33 s | 0.05 s | 0 |
| `leader_crash` | 97.3% | 71.9% | 18.36 s | 0.05 s | 0 |
| `leader_crash_with_cell_outage` | 88.2% | 56.2% | 17.92 s | 0.90 s | 0 |
| `leader_crash_with_mass_crash` | 95.0% | 70.7% | 18.35 s | 0.05 s | 0 |
| `leader_crash_with_mass_opt_out` | 96.4% | 71.3% | 18.35 s | 0.05 s | 0 |
| `leader_partition` | 97.3% | 71.0% | 18.33 s | 0.06 s | 0 |
| `leader_partition_inbound` | 96.4% | 71.0% | 18.63 s | 0.19 s | 0 |
| `leader_partition_outbound` | 97.3% | 71.3% | 18.45 s | 0.06 s | 0 |
| `leader_pause` | 97.0% | 71.0% | 18.31 s | 0.06 s | 0 |
| `leader_wipe` | 97.3% | 72.2% | 18.51 s | 0.05 s | 0 |
| `malicious_senders_and_damaged_caches` | 93.2% | 68.6% | 18.66 s | 2.43 s | 0 |
| `mass_crash` | 95.3% | 70.4% | 18.42 s | 0.05 s | 0 |
| `mass_opt_out` | 96.4% | 71.0% | 18.38 s | 0.05 s | 0 |
| `no_fault` | 97.3% | 71.6% | 18.37 s | 0.06 s | 0 |
| `quorum_loss` | 74.3% | 53.3% | 18.23 s | 2.42 s | 0 |
| `rolling_restart` | 97.0% | 72.5% | 18.34 s | 0.06 s | 0 |
| `second_origin_crash` | 97.6% | 72.5% | 18.49 s | 0.05 s | 0 |
| `sender_crash` | 97.9% | 73.0% | 18.50 s | 0.06 s | 0 |
| `tolerated_total_opt_out` | 64.8% | 27.8% | 18.24 s | 0.09 s | 0 |
| `total_crash` | 77.2% | 48.5% | 18.67 s | 0.14 s | 0 |
| `total_opt_out` | 56.8% | 42.6% | 24.94 s | 0.15 s | 56 |

The set passed again at commit a966050 in the release profile. Inside the envelope the longest wait was 18.39 s; `total_opt_out` had 25 late requests. By then the allocation optimizer had raised the served share to 98.8% and cut the median wait from 17 s to 10.5 s, so the demand was raised from 1.5 to 2.5 times the forecast to keep the faults at peak load.

With those 563 requests, at commit 5da3e29, the median wait is 18 s and all scenarios pass:

| Scenario | Served | Coded | Longest wait | Slowest refusal | Late |
| --- | --- | --- | --- | --- | --- |
| `cell_outage` | 79.6% | 63.1% | 19.07 s | 0.06 s | 0 |
| `first_origin_crash` | 86.7% | 84.4% | 18.33 s | 0.06 s | 0 |
| `follower_crash` | 86.7% | 84.7% | 18.33 s | 0.06 s | 0 |
| `follower_partition` | 86.3% | 84.0% | 18.38 s | 0.07 s | 0 |
| `follower_partition_inbound` | 86.5% | 84.2% | 18.35 s | 0.07 s | 0 |
| `follower_partition_outbound` | 86.3% | 83.8% | 18.31 s | 0.06 s | 0 |
| `follower_pause` | 86.3% | 84.0% | 18.33 s | 0.06 s | 0 |
| `leader_crash` | 86.5% | 84.2% | 18.46 s | 0.06 s | 0 |
| `leader_crash_with_cell_outage` | 78.9% | 62.5% | 19.06 s | 0.31 s | 0 |
| `leader_crash_with_mass_crash` | 84.7% | 81.2% | 18.49 s | 0.12 s | 0 |
| `leader_crash_with_mass_opt_out` | 85.1% | 83.1% | 18.38 s | 0.06 s | 0 |
| `leader_partition` | 86.3% | 83.8% | 18.41 s | 0.06 s | 0 |
| `leader_partition_inbound` | 86.7% | 84.7% | 18.42 s | 0.07 s | 0 |
| `leader_partition_outbound` | 86.5% | 84.5% | 18.52 s | 0.06 s | 0 |
| `leader_pause` | 86.7% | 84.7% | 18.32 s | 0.05 s | 0 |
| `leader_wipe` | 86.5% | 84.2% | 18.38 s | 0.06 s | 0 |
| `malicious_senders_and_damaged_caches` | 85.4% | 83.3% | 18.54 s | 0.06 s | 0 |
| `mass_crash` | 84.7% | 81.2% | 18.33 s | 0.06 s | 0 |
| `mass_opt_out` | 85.3% | 83.3% | 18.39 s | 0.06 s | 0 |
| `no_fault` | 86.9% | 84.5% | 18.60 s | 0.05 s | 0 |
| `quorum_loss` | 70.7% | 68.6% | 18.31 s | 2.46 s | 0 |
| `rolling_restart` | 86.3% | 84.0% | 18.47 s | 0.26 s | 0 |
| `second_origin_crash` | 86.9% | 84.7% | 18.36 s | 0.06 s | 0 |
| `sender_crash` | 85.8% | 83.8% | 18.34 s | 0.06 s | 0 |
| `tolerated_total_opt_out` | 62.2% | 17.2% | 18.38 s | 0.06 s | 0 |
| `total_crash` | 69.4% | 66.4% | 18.73 s | 0.06 s | 0 |
| `total_opt_out` | 46.4% | 44.8% | 23.00 s | 0.06 s | 93 |

At commit 569440d, seeds 1 to 8 of `xorcast workload generate --preset random` also passed with `xorcast run`.

## Findings and wrong guesses

- The first compact venue for `cargo test` had a bus of 60 Mbit/s. It passed with 100% served and a median wait of 4 to 6 s, so no deadline was at risk and it showed little. At 30 Mbit/s the median is 10 to 13 s and 13% to 21% are refused.
- In the first run, a replica fault cost at most 0.9 points, and a leader crash delayed no refusal, which raised the doubt whether the faults took effect. The logs show that they did: with the outbound partition at 18.00 s, the standby planned the cell from 18.29 s.
- `total_crash` is milder than `total_opt_out`. It kills the phones that share at that moment, and others opt in afterwards.
- The first run's slow refusals in `malicious_senders_and_damaged_caches` coincide with one replica repeatedly losing contact with the others, without an injected fault. The cause was not isolated; the machine was oversubscribed four times.
- A profiling run of one reference cell, with no injected fault, had 19 of 150 requests late (at most 20.9 s). Under `perf` on the oversubscribed machine, heartbeats timed out repeatedly for 9 s and the replicas took the cell from each other; about three quarters of the planner threads' samples were in rebuilding piece indexes. The same workload without the profiler had no takeover and none late.

## Partitions

| Option | Decision |
| --- | --- |
| Packet filters or network namespaces | Not built: they need root. |
| A switch inside the coordinator | Not built: it puts test code on the product's path, and bypasses the socket handling under test. |
| TCP proxies in the harness | Chosen. Each replica gets a configuration whose peer addresses are its own proxies, so every directed link can be blocked. |

A blocked direction holds its bytes and delivers them after the partition, so replicas also get stale messages. The proxies acknowledge at the TCP level, so TCP keepalive and retransmission backoff are not exercised.
