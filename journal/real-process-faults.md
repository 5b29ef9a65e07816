# Faults on real processes

## Problem

The simulator models Raft, TCP and disks. Elections, reconnects, half-open connections and restarts from disk exist only in real processes, so every fault of the envelope also has to pass there, under load.

## Method

```sh
cargo test --release -p xorcast --test system faults::full -- --ignored --test-threads 4 --nocapture
```

Each scenario has 600 phone processes in 3 cells, so that each replica plans one, and 338 requests in 45 s, which is 1.5 times the forecast. Most faults start at 18 s. A scenario takes about 90 s and 9 GB of disk.

A run in which nothing is accepted keeps every promise. Each test therefore also requires an accepted request that is open when the fault starts, requests served near the end of the burst, and, inside the envelope, a served share above 40%.

## Results

Commit 1971df3, dev profile, four scenarios at a time on a shared 32-core VM with a load average of 100 to 140. Each ran once, and all passed. `quorum_loss`, `total_crash` and `total_opt_out` are beyond the envelope, where lateness is permitted. `tolerated_total_opt_out` has `tolerated_sharer_loss = 1` and an origin of 800 Mbit/s.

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
| `liars_and_damaged_caches` | 93.2% | 68.6% | 18.66 s | 2.43 s | 0 |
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

At commit 569440d, seeds 1 to 8 of `xorcast workload generate --preset random` also passed with `xorcast run`.

## Findings and wrong guesses

- The first compact venue for `cargo test` had a bus of 60 Mbit/s. It passed with 100% served and a median wait of 4 to 6 s, so no deadline was at risk and it showed little. At 30 Mbit/s the median is 10 to 13 s and 13% to 21% are refused.
- A replica fault costs at most 0.9 points, and a leader crash delayed no refusal, which raised the doubt whether the faults took effect. The logs show that they did: with the outbound partition at 18.00 s, the standby planned the cell from 18.29 s.
- `total_crash` is milder than `total_opt_out`. It kills the phones that share at that moment, and others opt in afterwards.
- The slow refusals of `liars_and_damaged_caches` coincide with one replica repeatedly losing contact with the others, without an injected fault. The cause was not isolated; the machine was oversubscribed four times.

## Partitions

| Option | Decision |
| --- | --- |
| Packet filters or network namespaces | Not built: they need root. |
| A switch inside the coordinator | Not built: it puts test code on the product's path, and bypasses the socket handling under test. |
| TCP proxies in the harness | Chosen. Each replica gets a configuration whose peer addresses are its own proxies, so every directed link can be blocked. |

A blocked direction holds its bytes and delivers them after the partition, so replicas also get stale messages. The proxies acknowledge at the TCP level, so TCP keepalive and retransmission backoff are not exercised.
