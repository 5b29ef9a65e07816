# Fewer orders

## Problem

Orders and their results were the largest part of a replica's messages: 114 per request in a venue of 100,000 phones, at about 50 µs of the host's time each. The goal was 52.
[Longer rounds and a lower value for a further sender](replica-load.md#fewer-orders) had cost startup or served share.

## Account

One simulated cell each at `--scale 200`, per second of the first 45 s. The bus carries 1,544 transmissions.

| | `crowd`: transmissions; orders | `reference` |
| --- | --- | --- |
| Plain multicast | 840; 286 | 370; 148 |
| XORs of two | 610; 285 | 765; 475 |
| XORs of more | 80; 56 | 390; 297 |
| Of all those, for an obligation | 910; 345 | 120; 98 |
| Of all those, for the first segment | 85; 61 | 78; 67 |
| Distinct senders in 50, 100, 200, 500 and 1,000 ms, per second | 646, 606, 534, 383, 249 | 940, 912, 855, 702, 522 |

The earlier explanation, that nearly every triple has its own sender, covers a tenth of the crowd's orders. The rest have many possible senders, and had three other causes:

1. An XOR was tied to one segment of each clip. At a cached share of 4%, a sender holds 3.6 suitable pieces of a clip, but 0.6 of a segment.
2. A choice that the round's senders could not serve was never offered to a later sender at its full value.
3. Plain multicast had the same value with a new sender as with a current one.

The last row shows that a plan for 500 ms alone would save only 25 to 40%. Long rounds with inserted short ones were therefore not built. At six requests a second, nearly every round would also be a short one.

## Design

- A term may come from any segment that has 90% of the best one's value.
- A blocked choice keeps the set of its possible senders. Each new sender puts its choices back into the heap.
- A further sender counts as airtime, like a turnaround: 650 µs for plain multicast, 280 for a pair and 56 for a larger XOR, against 650 for a transmission. A slow bus has few orders, and is hardly affected.
- In a cell where XORs are 65% of the transmissions or more, those costs are 280, 35 and 35 µs. There, a waiting XOR is replaced by a worse one. Elsewhere, it is replaced by plain multicast that is needed anyway.
- Plain multicast of a clip that the sharers' caches do not cover has the lowest cost. Its relays are seldom among the senders, so it waited until its deadline was tight, and seed 17001050 of `random-links` had a late request again.
  That exception has only this seed as its test. It costs the crowd 3 to 4 orders per request.

The range of 48 to 65% was not swept. It lies between the shares of `crowd` (27 to 45%) and `reference` (75%).

The protocol, the phones, the rounds' length and the samples are unchanged.

## Steps

Orders per second of airtime, and useful bytes per second of airtime relative to the old planner. The served share of one such run varies by 0.3 to 0.4 points, so the useful bytes guided the choice. They vary by 0.15% in `reference` and 0.5% in `crowd`.
The factors are those on a choice that needs a further sender.

| | `crowd`, 2 cells | `reference`, 4 cells |
| --- | --- | --- |
| The old planner | 584 | about 880 |
| Only segments within 90% | 564 | |
| Only blocked choices | 569 | |
| Segments within 92%, and plain at 0.7 | | 704; 0.0% |
| Blocked choices, and plain at 0.88 | | 754; 0.0% |
| Segments within 92%, blocked choices, and plain at 0.7 | 431 (6 cells, from 605); +0.3% | 589; +0.1% |
| Also pairs at 0.8, larger XORs at 0.92, plain at 0.62 | 364; +1.0% | 408; -0.15% |
| Pairs at 0.7, plain at 0.5 | 329; +0.4% | 324; -0.6% |
| Pairs at 0.6, plain at 0.4 | 302; +0.4% | |

| Failed | Result |
| --- | --- |
| The same costs in every cell | `reference`: 96 orders per request instead of 237, but 0.27, 0.27 and 0.49 points less served with three seeds |
| Constant factors instead of airtime | The same at 1,600 Mbit/s. On slow buses they distort the order for few saved messages |
| Segments within 60% | 1% fewer useful bytes in `reference` |
| A new sender that serves the most blocked choices | 6% fewer orders, and 2.4 times the busiest phone's upload in `reference` |
| A new sender that holds the most pieces of the choice, of 12 or 32 | 2% fewer orders |
| A further factor of 0.8 within obligations | 9% fewer orders, and 0.7 to 1% fewer useful bytes |
| Orders of up to 48 transmissions instead of 24 | No change |
| Rounds of 75 ms that are planned 40 ms ahead | 4% fewer orders, a third fewer results, and a median startup that is 16 to 30 ms later |

## Result

Simulated with new seeds, six cells each, against the commit before. Orders are per request over the whole run, including those of placement. Results are unchanged at 16 to 19. Every run passed the checker.

| Seed | Orders | Served, % | Startup p50, s | Startup p99, s | Started within 1 s, % | Busiest phone, kB at this scale |
| --- | --- | --- | --- | --- | --- | --- |
| `crowd` 7201 | 140.0, 87.5 | 58.49, 58.84 | 0.346, 0.349 | 4.28, 3.20 | 85.8, 87.4 | 1,718, 1,436 |
| `crowd` 7202 | 141.3, 83.3 | 62.09, 62.22 | 0.250, 0.258 | 2.65, 2.69 | 94.1, 95.4 | 3,052, 2,138 |
| `crowd` 7203 | 139.3, 90.4 | 60.18, 60.00 | 0.360, 0.376 | 3.38, 3.94 | 86.0, 83.0 | 1,632, 2,364 |
| `reference` 7211 | 238.9, 150.4 | 84.80, 84.84 | 0.118, 0.119 | 0.43, 0.51 | 84.4, 84.5 | 537, 271 |
| `reference` 7212 | 237.9, 148.9 | 85.78, 85.69 | 0.115, 0.118 | 0.42, 0.37 | 85.7, 85.6 | 396, 241 |
| `reference` 7213 | 237.3, 145.0 | 85.02, 84.84 | 0.113, 0.118 | 0.43, 0.41 | 84.7, 84.6 | 371, 234 |
| `unforecast`, 3 cells | 151.8, 105.5 | 78.58, 79.02 | 0.144, 0.148 | 1.93, 2.19 | 75.6, 75.6 | 904, 825 |
| A turnaround of 200 µs, 2 cells | 146.3, 64.3 | 78.27, 80.13 | 0.133, 0.137 | 0.43, 0.35 | 78.1, 79.9 | 554, 348 |
| Only plays, 2 cells | 271.2, 221.3 | Smooth: 91.5, 91.5 | | | | 396, 229 |

The first six seeds had already rejected the same costs in every cell, so they are not independent of the last two rules.

One real replica ran four `crowd` cells in the replica benchmark, alternately, with unoptimized cold crates on a busy machine. That was **before the last two rules**, which added 3 to 12% to the simulated crowd's orders.

| Seed | Orders per request in the burst | Results | All messages | Cores per cell | Served, % |
| --- | --- | --- | --- | --- | --- |
| 7221 | 100.4, 52.7 | 9.2, 9.2 | 277, 231 | 0.120, 0.112 | 50.8, 47.4 |
| 7222 | 111.6, 57.6 | 9.7, 9.7 | 295, 244 | 0.106, 0.100 | 50.0, 52.3 |
| 7223 | 112.8, 50.4 | 9.5, 9.4 | 282, 219 | 0.105, 0.121 | 52.9, 53.4 |

So orders and results fell from 118 to 63, and are about 67 now. **The goal of 52 is missed**, and these runs are too noisy to show a gain of CPU time.
In one profile each of the variant with the highest costs, the rounds took about the same time in `crowd`, 15% more in `reference`, and 35% more with plays, because more groups are tried with the current senders.

## What stands in the way

- About half of the crowd's remaining orders are opened by small playback obligations. A first segment has 22 to 41 pieces, of which a sender holds about one, and it cannot wait for senders that have an order anyway.
- Results remain 9.5 per request, three for each round. One sample would save 6, but a mass loss of senders would be noticed about 250 ms later, against a budget of 600 ms. That was not tested under faults.
- An order is one block on the bus, so a first segment ends a few milliseconds later behind its senders' other transmissions.
