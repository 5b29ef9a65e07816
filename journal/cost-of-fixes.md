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
