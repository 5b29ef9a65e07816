# What the fixes of 0.4.0 cost

Release builds of 0.3.0 (ffd9e2e) and of the commits named below ran the same workloads.
Every run of the comparison is listed, and each passed all checks.

Served and coded shares did not change measurably. In the latest comparison of a real cell, neither did startup p99, but CPU time is 21% higher.

## One real cell

```sh
xorcast workload generate --preset reference --cells 1 --seed 9001 --output cell
xorcast run cell --output results
```

The commits ran alternately, without a warm-up, on an otherwise idle 32-core AMD EPYC virtual machine. There are 375 requests, so one is 0.27 points,
and p99 is the fourth or fifth slowest start. CPU time and duration include the placement.

| Run | Commit | Served | Coded share | Startup p50 | p99 | Maximum | Started within 1 s | CPU time | Duration |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 87.2% | 73.9% | 0.13 s | 0.37 s | 2.56 s | 86.9% | 571 s | 176 s |
| 2 | 90d7106 | 87.2% | 74.1% | 0.13 s | 0.47 s | 2.44 s | 86.9% | 479 s | 151 s |
| 3 | 0.3.0 | 86.7% | 73.9% | 0.13 s | 0.35 s | 0.81 s | 86.7% | 424 s | 174 s |
| 4 | 90d7106 | 86.9% | 73.3% | 0.13 s | 0.36 s | 4.32 s | 86.7% | 473 s | 152 s |
| 5 | 0.3.0 | 87.5% | 73.3% | 0.14 s | 0.45 s | 0.88 s | 87.5% | 407 s | 173 s |
| 6 | 90d7106 | 86.7% | 73.9% | 0.14 s | 0.74 s | 3.57 s | 85.9% | 463 s | 159 s |
| Median | 0.3.0 | 87.2% | 73.9% | 0.13 s | 0.37 s | 0.88 s | 86.9% | 424 s | 174 s |
| Median | 90d7106 | 86.9% | 73.9% | 0.13 s | 0.47 s | 3.57 s | 86.7% | 473 s | 152 s |

The medians of p99 and of the maximum are above the range of 0.3.0. Starts of more than 1 s numbered 1, 0 and 0 before, and 1, 1 and 3 after.
A second comparison, with more fixes, shows that this is no chance. Run 8 had heavy contention on its host; run 4 had none.

| Run | Commit | Served | Coded share | Startup p50 | p99 | Maximum | Started within 1 s | CPU time | Duration |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 87.5% | 73.6% | 0.14 s | 0.52 s | 0.76 s | 87.5% | 569 s | 172 s |
| 2 | 3e3f66d | 86.9% | 74.4% | 0.13 s | 0.45 s | 2.55 s | 86.7% | 456 s | 169 s |
| 3 | 0.3.0 | 86.4% | 73.3% | 0.14 s | 0.51 s | 0.89 s | 86.4% | 406 s | 173 s |
| 4 | 3e3f66d | 86.4% | 73.3% | 0.13 s | 1.84 s | 3.72 s | 82.4% | 463 s | 172 s |
| 5 | 0.3.0 | 87.2% | 73.6% | 0.14 s | 0.78 s | 1.24 s | 86.9% | 412 s | 175 s |
| 6 | 3e3f66d | 86.9% | 74.4% | 0.14 s | 0.51 s | 3.19 s | 86.7% | 475 s | 171 s |
| 7 | 0.3.0 | 86.7% | 73.1% | 0.13 s | 0.37 s | 0.88 s | 86.7% | 396 s | 173 s |
| 8 | 3e3f66d | 86.4% | 73.1% | 0.17 s | 1.77 s | 3.34 s | 82.4% | 662 s | 197 s |
| Median | 0.3.0 | 86.9% | 73.5% | 0.14 s | 0.52 s | 0.89 s | 86.8% | 409 s | 173 s |
| Median | 3e3f66d | 86.7% | 73.9% | 0.14 s | 1.14 s | 3.26 s | 84.5% | 469 s | 171 s |

Every slow start whose row was kept was requested in the last 11 s of the burst, and completed within 16 s. One kind has almost nothing cached, and the simulator
shows it with 0.3.0 too. In runs 4 and 8, many requests on the bus fell behind their playback together, which the simulator does not show. The responsible commit is unknown.

A third comparison followed the fixes for stalled storage. Runs 4 to 6 had contention on their host. Three runs cannot show that the slow kind is gone.

| Run | Commit | Served | Coded share | Startup p50 | p99 | Maximum | Started within 1 s | CPU time | Duration |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 87.2% | 73.3% | 0.14 s | 0.40 s | 1.69 s | 86.9% | 601 s | 174 s |
| 2 | e45802d | 87.5% | 73.9% | 0.13 s | 0.49 s | 0.86 s | 87.5% | 520 s | 169 s |
| 3 | 0.3.0 | 86.7% | 72.5% | 0.13 s | 0.36 s | 0.56 s | 86.7% | 416 s | 174 s |
| 4 | e45802d | 86.9% | 73.6% | 0.15 s | 0.51 s | 2.67 s | 86.7% | 546 s | 181 s |
| 5 | 0.3.0 | 87.2% | 74.4% | 0.14 s | 0.36 s | 0.42 s | 87.2% | 478 s | 184 s |
| 6 | e45802d | 87.2% | 74.7% | 0.15 s | 0.50 s | 0.63 s | 87.2% | 533 s | 188 s |

In a fourth, each median is within the range of 0.3.0. Run 6 had the most contention on its host. The median CPU time is 12 to 15% higher in all four comparisons.

| Run | Commit | Served | Coded share | Startup p50 | p99 | Maximum | Started within 1 s | CPU time | Duration |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 87.2% | 73.9% | 0.13 s | 0.42 s | 0.64 s | 87.2% | 561 s | 148 s |
| 2 | 23d62ae | 87.2% | 74.7% | 0.13 s | 0.40 s | 0.73 s | 87.2% | 511 s | 147 s |
| 3 | 0.3.0 | 87.7% | 75.2% | 0.14 s | 0.53 s | 2.71 s | 87.5% | 457 s | 150 s |
| 4 | 23d62ae | 87.2% | 74.1% | 0.13 s | 0.47 s | 1.44 s | 86.9% | 487 s | 147 s |
| 5 | 0.3.0 | 86.7% | 73.3% | 0.14 s | 0.47 s | 1.18 s | 86.4% | 415 s | 148 s |
| 6 | 23d62ae | 86.9% | 74.1% | 0.14 s | 0.67 s | 1.93 s | 86.4% | 533 s | 152 s |

In a fifth, the medians of the served share and of p99 are within the range of 0.3.0, and that of the coded share is above it. The median CPU time is 21% higher. Runs 2, 3 and 6 had contention on their host.

| Run | Commit | Served | Coded share | Startup p50 | p99 | Maximum | Started within 1 s | CPU time | Duration |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.3.0 | 87.2% | 73.9% | 0.13 s | 0.35 s | 0.64 s | 87.2% | 568 s | 172 s |
| 2 | edcd23a | 86.9% | 74.4% | 0.14 s | 0.47 s | 0.63 s | 86.9% | 511 s | 173 s |
| 3 | 0.3.0 | 86.7% | 73.1% | 0.14 s | 0.52 s | 0.61 s | 86.7% | 411 s | 170 s |
| 4 | edcd23a | 87.2% | 72.8% | 0.13 s | 0.81 s | 1.09 s | 86.7% | 494 s | 168 s |
| 5 | 0.3.0 | 86.9% | 73.1% | 0.13 s | 0.45 s | 0.90 s | 86.9% | 395 s | 169 s |
| 6 | edcd23a | 87.2% | 74.9% | 0.14 s | 0.48 s | 1.36 s | 86.9% | 497 s | 168 s |

## The simulated venue

`xorcast workload generate --seed S` with the row's options, then `xorcast simulate --scheme coded`. Simulations are deterministic, so each ran once.
Where a cell has one figure, the `requests.csv` files of 0.3.0 and 90d7106 are identical.

| Options | Seed | Served | Coded share | Startup p99 |
| --- | --- | --- | --- | --- |
| None | 8801 | 86.91% | 75.95% | 0.40 s |
| | 8802 | 87.37% | 76.61% | 0.39 s |
| | 8803 | 87.91% | 76.95% | 0.39 s |
| `--preset unforecast` | 8801 | 76.22% | 54.13% | 0.59 s |
| | 8802 | 81.59% | 55.42% | 0.59 s |
| | 8803 | 80.70% | 58.99% | 0.56 s |
| `--stalled-requester-share 1`: 0.3.0; 90d7106 | 8801 | 85.11; 85.17% | 74.68; 74.80% | 1.56; 1.55 s |
| | 8802 | 85.72; 85.71% | 75.35; 75.36% | 1.54; 1.48 s |

With 13a833d, the three rows' means are 87.4%, 79.5% and 85.4% served, and 76.5%, 56.2% and 75.1% coded. The worst p99 is 0.40, 0.59 and 1.55 s.
With aa00c5b, which gives spread pieces two holders, the served shares are the same, and the coded shares 76.7%, 56.3% and 75.2%. The worst p99 is 0.40, 0.61 and 1.55 s.
With edcd23a, they are 87.4%, 79.4% and 85.4% served, and 76.7%, 56.2% and 75.2% coded, with the same worst p99.

These workloads have no crash, partition or outage, so they do not show what the fixes cost during a fault. Each `bug-*.md` has its own fix's cost.

## Stress sweep

| Commit | First seed | Seeds | Failed |
| --- | --- | --- | --- |
| 90d7106 | 4000000 | 12,000 | 3, below |
| 79d34a9 | 6000000 | 1,800, stopped for a change of admission | 0 |
| 5dd814a | 7000000 | 12,000 | 0 |
| bf3e9dd | 8000000 | 12,000 | 1: [`random-mixed` 8000977](bugs/stalled-requester-waits-for-origin.md), which is late with 0.3.0 too |
| A draft of that fix | 9200000 | 600 | 1: `random-crowds` 9200091, caused by the draft, and stored |
| Drafts of other fixes | 9100000 to 9600000 | 50 to 600 each | 0 |
| 13a833d | 10000000 | 12,000 | 0 |
| Drafts of later fixes | 11100000 to 11500000 | 4,100 in all | 0 |
| e88b6fb | 12000000 | 12,000 | 1, outside the envelope: [`random-combinations` 12001213](bugs/small-cell-sharer-loss.md), which is late with 0.3.0 too |
| c35ab37 | 13000000 | 12,000 | 0 |
| A draft of 1b925b6 | 14100000 | 600 | 0 |
| 5b8466d | 14200000 | 7,300, stopped for changes of the placement | 1, at the edge of the envelope: [`random-combinations` 14200999](bugs/stalls-with-tolerated-sharer-loss.md), which is late with 0.3.0 too |
| edcd23a | 15000000 | 12,000 | 0 |

The first was `xorcast workload stress --preset P --seed 4000000 --count 2000` with 90d7106, in chunks of 100 seeds, for the six `random` presets other than
`random-excessive`. Eight chunks ended without a result while the disk was full, and were repeated. Of 12,000 seeds, 11,997 passed, and three have late requests.
None broke another promise.

| Preset and seed | Late requests | Envelope | 0.3.0 | Record |
| --- | --- | --- | --- | --- |
| `random-unplaced` 4000313 | 1, by 0.24 s | Inside | Passes; late with other scenario seeds | [bugs/playback-fetch-delays-rescue.md](bugs/playback-fetch-delays-rescue.md) |
| `random-crowds` 4001503 | 1, by 2.9 s | Inside | Passes; late with another scenario seed | [bugs/mover-waits-for-saturated-origin.md](bugs/mover-waits-for-saturated-origin.md) |
| `random-combinations` 4000302 | 3, by up to 12.3 s | Outside | Equally late | [bugs/small-cell-sharer-loss.md](bugs/small-cell-sharer-loss.md) |

0.3.0 had 2 seeds of 20,160 late inside the envelope, so the sweep shows no improvement of that rate. It used other seeds; of these, it ran only the three above.

`xorcast workload stress --preset random-combinations --seed 4000302 --count 1` has one cell of 20 phones, 50 Mbit/s of origin and no outage reserve.
Opt-outs between 2.7 and 3.6 s leave 3 sharers, where `tolerated_sharer_loss` counts on 4. The three late requests were accepted before 1.7 s.
With `simulate --set tolerated_cell_outages=1` nothing is late, because nothing is served.

## After the redesigns of restores, allocation, links and the cap

Forty simulated cells, on the same files, one seed each. The new code is d2517ea3.

| Workload | 0.4.0: served, coded, startup p99 | New |
| --- | --- | --- |
| Reference, seed 27001 | 87.7%, 77.2%, 0.40 s | 87.7%, 77.0%, 0.39 s |
| `unforecast --first-half-s 90`, seed 27002 | 84.5%, 52.4%, 0.59 s | 84.3%, 51.3%, 0.61 s |

The coded share of `unforecast` has fallen by 1 to 2 points on two seeds; the cause is not isolated.

At 804396a1, seeds 27100000 to 27100499 of each of the six `random` presets pass, 3,000 in all.

## Further venues, with 0.3.0

The full venue at scale 50, on seeds from 8801 up, which no tuning used. Shares are means, and times are those of the worst seed. No run broke a promise.

The reserve for stalls costs about 1 point. The next two tables leave it out, with `simulate --set tolerated_stall_s=0`.

| Scheme | Placement and delivery | Seeds | Served | Coded share | Startup p99 |
| --- | --- | --- | --- | --- | --- |
| `coded` | Balanced subsets over Reed-Solomon pieces; XOR across the cell | 5 | 88.4% | 77.5% | 0.39 s |
| `random` | Independent random pieces, with the same optimizer and search | 1 | 85.1% | 71.7% | 0.44 s |
| `grouped` | Erasure-coded XOR within fixed groups | 1 | 74.2% | 41.0% | 0.48 s |
| `multicast` | Popular clips whole; one transmission per clip | 1 | 70.0% | 0.0% | 0.42 s |
| `unicast` | Popular clips whole; one transmission per requester | 1 | 65.5% | 0.0% | 0.44 s |
| `origin` | Popular clips whole; no peers | 1 | 32.3% | 0.0% | 17 s |

The last two columns are runs with `--low-rendition-ratio 0.125`.

| Generator options | Seeds | Served | Coded share | Startup p99 | Served with low renditions | Played |
| --- | --- | --- | --- | --- | --- | --- |
| None | 5; 2 | see above | | | 84.8% | 100% |
| `--preset unforecast` | 5; 2 | 81.4% | 58.8% | 0.52 s | 71.1% | 100% |
| `--preset realistic` | 2 | 78.5% | 62.8% | 0.42 s | 72.2% | 100% |
| `--preset uneven` | 2 | 84.1% | 60.5% | 0.52 s | 76.6% | 100% |
| `--preset churn` | 2 | 83.1% | 65.5% | 0.42 s | 78.7% | 100% |
| `--preset mixed` | 2 | 76.9% | 43.5% | 0.63 s | 63.0% | 99.99% |
| `--demand 3` | 5; 2 | 51.2% | 34.0% | 0.38 s | 33.6% | 100% |
| `--bus-mbit-s 400` | 1; 2 | 48.0% | 26.1% | 0.43 s | 30.1% | 100% |
| `--bus-mbit-s 800` | 1 | 63.9% | 47.0% | 0.38 s | | |
| `--bus-mbit-s 2400` | 1 | 99.8% | 86.4% | 0.36 s | | |
| `--bus-turnaround-us 60` | 2 | 85.7% | 74.7% | 0.38 s | | |
| `--seek-share 0.1` | 2 | 87.7% | 77.8% | 0.39 s | | |

A seek takes one stream of spare origin capacity; without it, it waits for its segment, which can take 5 to 10 s. In one real reference cell, playback continues 0.3 s after a seek (0.4 and 1.2 s at p99 in two runs).

No request is late in any of these runs. The first row has no stall reserve.

| Workload and `--fault` | Runs | Served | Startup p99 |
| --- | --- | --- | --- |
| `unforecast`, `leader-crash@20` | 2 | 80% | 1.05 s |
| `unforecast`, `busiest-cell-outage` at 10 to 40 s, with and without a leader crash | 12 | 70 to 74% | 0.6 to 1.1 s |
| `realistic`, with `mass-opt-out`, `mass-crash` or `cell-outage` at 20 s | 9 | 75 to 76% | 0.5 s |
| Front-loaded or peaked arrivals, `mass-move` at 0 to 40 s | 8 | 49 to 67% | 0.5 s |

XORs added 18 points to plain multicast in the reference venue. With 0.4.0, they added 7 with 250 phones per cell at 400 Mbit/s, and at most 1 with 100 phones or fewer. In a separate airtime model, receiver rates that differ by a factor of 3.6 from p10 to p90 cut the gain from 13 points to 2.
