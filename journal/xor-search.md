# The XOR search

## Problem

A cell needs about 2,950 transmissions a second, and the venue 118,000. The starting model searched anew for each transmission, from the request with the earliest deadline, in 60 to 100 µs. The budget is 15 µs.

## Options

| Option | Result |
| --- | --- |
| Depth-first search per transmission | Not rebuilt. It repeats the same failing tests for every transmission |
| Enumerate the groups of requests once per arrival, and keep them in a pool | Chosen. Caches do not change during a request, so each set fails at most once |
| Phones that store one slice of every clip, as universal senders | Rejected by arithmetic: below about 4,000 pieces a slice exceeds the quota, and above it random holders suffice |
| The origin computes the XOR and a phone broadcasts it | Rejected by arithmetic: one origin piece plus one transmission serve as many receivers as the two do separately |

A set can be a group only if its subsets are, which prunes the enumeration. Candidate pieces are an AND of bitsets, and senders an AND of ORs of holder rows. Each round ranks the pool by total weight in a lazily updated heap.

## Measurements

`cargo bench -p xorcast-planner --bench search -- cells=16 KEY=VALUE`: 16 piece-level reference cells, on a machine with a load average of 55 to 100 on 32 cores, so the times are upper bounds.

| Setting | Served | µs per transmission | Round p99 |
| --- | --- | --- | --- |
| Default: at most 6,000 sets per arrival | 85.97% | 9.8 | 7.3 ms |
| `max_group_size=3` | 85.58% | 9.8 | 8.0 ms |
| `effort=0.25` | 85.28% | 8.3 | 4.9 ms |
| `effort=0`, the same as `max_group_size=2` | 80.70% | 4.5 | 1.2 ms |

With an earlier allocation (8 cells), 30,000 sets instead of 8,000 gained 0.2 points, so the limit costs little.

## Fewer orders

An order wakes a phone and costs the coordinator a TLS write, which together cost more than the search. Preferring a sender that already has an order in the round gave 1.62 transmissions per order. Also choosing the pieces that such a sender holds gave 1.83, with no change in served share (86.02% against 86.07%). Scarce groups have one possible sender, which bounds this.

## Roofline

[xor-roofline.patch](xor-roofline.patch) delivers the pieces that the bus delivered in a mock cell again, offline. It knows all arrivals,
enumerates every group, learns a price for each segment by subgradient steps, and minimizes only the total airtime. It is a feasible
schedule near the linear program's optimum, not a proof of a bound. One reference cell, with the search of release 0.2.0:

| Offline schedule | Airtime, against the planner's |
| --- | --- |
| Windows of 18 s, against a planner with the stall reserve | 92.5% |
| The same, against a planner without it, whose requests last 17.3 s | 94.4% |
| The first row, choosing the pieces that the fewest other requesters hold | 92.3% |
| The first row without playback times | 89.0% |
| The first row if any phone could send any XOR (groups of up to 4) | 89.0% |
| Three cells with mixed sizes, partial fills and front-loaded arrivals; relayed pieces count as plain | 92.6 to 98.3% |

About 3 of the 5.6 percent are in the first and last 10 s, where a transmission has 0.8 to 1.0 times the value of a plain one instead of 1.2.
The offline schedule idles there, so that part serves nobody. One percent of a cell's airtime is 1.25 tail requests of 375, or 0.35 points.
So a perfect search would gain about one point. Playback times and the need for a sender cost more than the greedy choice does.

| Cached fraction | 0.002 | 0.022 | 0.032 | 0.05 | 0.078 | 0.26 |
| --- | --- | --- | --- | --- | --- | --- |
| Offline price of the last segment, in transmissions per piece | 0.98 | 0.77 | 0.63 | 0.54 | 0.45 | 0.27 |
| The same for the first segment | 1.00 | 0.99 | 0.93 | 0.69 | 0.55 | 0.31 |

Except for the tail, these are 1.7 times the planner's formula, so its shape was right.

## More pieces per transmission

The served share of 12 cells has a noise of about 0.1 points. So the changes are also measured as efficiency: the offline prices of all
delivered pieces, per transmission, which has a noise of about 0.1%. The cells are mock reference cells without the stall reserve. Each row is
against the rows above it.

| Change | Efficiency | Served, points |
| --- | --- | --- |
| Matching by sender ([planner-time.md](planner-time.md)), 6 cells | +0.2% | +0.05 |
| 15,000 sets per arrival instead of 6,000, 6 cells. 40,000 add nothing | +0.5% | +0.2 |
| The highest piece indexes first, which keeps the source pieces that completed copies hold. Random ones gain as much | +0.15% | +0.1 |
| **Each term comes from the segment that it was valued for** | +0.5% | +0.4 |
| A combination of segments without a sender is removed alone, by splitting the group | +0.45% | +0.15 |
| A group is ranked again if its members' common segments are worth less than their best ones | +0.1% | 0.0 |
| Urgency exponent 0.5 instead of 0.7, as a square root | +0.2% | +0.1 |
| Factor 0.95 instead of 0.97 for a further sender, which lengthens orders by about 7% | -0.1% | 0.0 |
| Urgency limit 2 instead of 4; sender lists are not searched again | -0.2% | 0.0 |

Before the bold row, a group counted each member's most urgent segment, but only one member had to get a piece of it. In cells of 200
phones at twice the demand, that row gave 2.4% and lowered startup p99 from 5.7 to 0.32 s.

It also made the rounds follow the urgency more strictly. A saturated `demo` cell with hardly any origin then served 69.7% instead of
70.9%, while its median startup fell from 3.5 to 1.2 s. Urgency limits of 2.5, 1.8 and 1.4 gave 70.7, 71.6 and 72.2%, and 1.2, 1.4 and 1.6 s.
Wrong guess: that the limit could go, because the reference cell does not need it. That cost this cell another 2% of its efficiency.

All rows together, simulated on 20 cells unless noted, with `--set tolerated_stall_s=0`, on seeds that were not used for tuning:

| Preset and seed | Served | Startup p99 | Transmissions per order |
| --- | --- | --- | --- |
| `reference` 9111 | 88.65 to 89.17% | 0.38 to 0.39 s | 2.70 to 2.55 |
| `unforecast` 9112 | 79.25 to 79.76% | 0.50 s | 4.05 to 3.82 |
| `--demand 3` 9113, 4 cells | 49.09 to 51.58% | 1.26 to 0.37 s | 3.27 to 2.78 |
| `random`, reference 9114, 3 cells | 85.07 to 85.96% | 0.45 to 0.43 s | 2.90 to 2.71 |
| `grouped`, the same | 75.20 to 75.38% | 0.44 to 0.39 s | 3.89 to 4.74 |
| `multicast`, the same | 70.58% | 0.44 to 0.36 s | 4.10 to 6.62 |

| Rejected | Result |
| --- | --- |
| A price from what the phone and each partner hold of each other's clip ([patch](xor-exchange-price.patch)) | It fits the offline prices better (error 0.128 against 0.152). +0.2 points with mixed sizes, within twice the noise, and nothing in the reference |
| The offline prices as admission's costs | -1.2 points with mixed sizes |
| `AIRTIME_EXPONENT` 0.8 in admission | +0.8 points with mixed sizes; -0.1 and startup p99 4 s in the reference |
| `MULTICAST_GAIN` 0 instead of 0.7 | Efficiency +0.2% in the reference, -1.2% with mixed sizes |
| `PLAYBACK_PRICE_FACTOR` 1 | -0.3% |
| A front-loaded or back-loaded pace; steeper prices | -0.3%; -0.2%; -0.8% |
| Factor 0.93 for a further sender | 2.89 transmissions per order instead of 2.72, at the same efficiency. Not confirmed in the simulator |
| Plain multicast at 0.75 instead of 0.9; batches of 8 instead of 16 | No change |
| A larger discount only for groups with many senders | 3.5 transmissions per order instead of 3.0 for -0.3%, like a larger discount for all |
| A turnaround that counts twice, and an exponent for plain multicast's discount | With 60 µs, 1% less efficient than without both. They were removed |
