# Following the loss account

## Where requests are refused

One run each of `xorcast simulate`, seed 1, with waiting for partners. Sharers' fills are complete.

| | 20 `mixed` cells | 13 cells, 60% move to one |
| --- | --- | --- |
| Refused points | 18 | 41 |
| By the price | 15 | 36, of which 28 in the full cell |
| By an origin reserve | 2.3 | 4.5, all by that for moves |
| By playback times | 0.4 | 0 |

## Trials

The workload is `mixed` with cells of 700, 1,000, 1,300 and 1,800 phones, no moves, and complete fills on sharers. It has no outage reserve, and so two stall
reserves. Each entry is one run against the same files, as the change of the served and the coded share in points, from 78.6% and 55.6%. Differences below 1 point are noise.

| Change | Result |
| --- | --- |
| No playback times after the first segment; after the third | +1.3, +4.2; +0.9, +2.7. Only 7% and 29% then start within 1 s |
| `tolerated_stall_s = 0` | +1.0, +3.5 |
| `MIN_OCCUPANCY` 0.8; 0.48; 0.4 with `FINAL_OCCUPANCY` 1.1 | -4.2, -5.8; -0.3, +1.0; -1.0, +1.6 |
| `FINAL_OCCUPANCY` 1.0 | +0.2, +0.4 |
| `SIZE_EXPONENT` 0.9 | +1.4, +0.7, and 1.1 points fewer bytes |
| No coverage of the tail, and no second holders | +1.4, +2.2 |
| `DEMAND_FACTOR` 2; 3 | **+2.3, +4.0**; -0.4, +5.9, with a startup p99 of 4 s |
| `DEMAND_FACTOR` 2 and `SIZE_EXPONENT` 0.8 | +1.5, +1.6 |

These had allocations by cell size and a size exponent of 0.8, from 81.1% and 56.3%:

| Change | Result |
| --- | --- |
| Waiting for partners at every backlog | -0.1, +0.2 |
| The playback list counts on a gain of 1.3 from XORs | -0.3, +1.9 |
| `PLAIN_DISCOUNT` 0.75 | -0.5, +0.7 |

Wrong guess: that playback times and the stall reserve hold the missing points. Giving up either gains about one, and costs a property that users see.

## The allocation's demand

| `DEMAND_FACTOR` | 4 reference cells | 4 `unforecast` cells |
| --- | --- | --- |
| 1.25 | 86.2%, 75.6% | 84.7%, 67.1% |
| 1.6, with the tail's coverage forced | 86.2%, 74.1% | |
| 2, with the tail's coverage forced | 85.5%, 70.9% | 84.7%, 68.6% |
| 2 | 80.3%, 71.8% | 84.7%, 68.6% |

A higher demand helps where sizes differ, because it moves the quota from large clips, which the price refuses at the peak, to small ones. With equal sizes it
only loses, and at 2 the model drops the tail's coverage, which costs 5 points that it does not predict. The factor was therefore multiplied by the root mean square of the requested sizes
over their mean: about 1.0 in the reference venue, 1.2 in `unforecast` and 1.4 in `mixed`. The fluctuation of a burst's bytes grows by that ratio, but applying it
to the whole demand is a fit to these runs.

**That multiplier was removed.** It gained nothing in 20 cells, and workload 4391 served 31.6% with it and 34.6% without.

## The mass move

`coded` serves 59.2%, and `multicast` 56.5%. The full cell has 42% of the requests and serves a third of them, mostly by plain multicast of the top clips. Its bus carries about 19 clips
in one window, so by arithmetic XORs could add at most 2 points there.

The reserve for moves assumes that a request stays for half of its deadline. A trial booked only the time that the backlog needs, and served in order of due time while phones were
leaving. It served 58.5%, so the booked stay is not what binds that reserve.

## Confirmation on 20 cells

`--preset mixed --cells 20 --warm-up-s 1800`, new seeds, one run each. The later column also has the other changes since the release. Figures are the served share, the coded share and the served share of the bytes.

| Seed | Release 0.4.0 | With waiting and the size factor |
| --- | --- | --- |
| 9301 | 79.3%, 48.9%, 57.7% | 79.3%, 50.4%, 55.6% |
| 9302 | 84.9%, 62.0%, 61.4% | 84.9%, 62.8%, 60.2% |

The size factor's gain in four cells did not carry over, and it serves 1 to 2 points fewer bytes. It was not measured alone at this size. The goal of 3 points is missed.

## With up to eight segments

The mass move of 13 cells with the new seed 9406 serves 59.8% with `coded` and 56.0% with `multicast`, in one run each. Nothing was changed for it, so the difference
to the 2.7 points above can be the seed's.

Four `mixed` cells of 520 to 1,280 phones served 82.1%. The buses of the two large ones were full for 80 to 90 s, and 94% of the refused requests were for clips above
120 MB. Later playback times for the bytes before 18.2 s changed nothing ([streaming.md](streaming.md#the-part-after-182-s)).

## Release 0.5.0 against 0.4.0

Both simulated the same files of 20 cells, with the new seeds 45001 to 45003. No run broke a promise.

| Served; coded, % | 0.4.0 | 0.5.0 |
| --- | --- | --- |
| `reference` | 88.1, 87.2, 86.8; 77.6, 77.1, 76.2 | 87.9, 86.9, 86.6; 77.0, 76.8, 76.1 |
| `mixed`, `--warm-up-s 1800` | 86.1, 81.1, 84.2; 57.1, 55.1, 53.0 | 86.0, 81.1, 84.0; 58.3, 55.0, 53.1 |
| `unforecast`, `--warm-up-s 1800` | 75.8, 80.5, 81.9; 54.3, 58.9, 60.8 | 75.6, 80.2, 81.6; 52.8, 56.9, 59.6 |

**Requests have gained nothing.** They are served 0.1 to 0.3 points less, and `unforecast` has lost 1.6 coded points. Every seed's coded share is above 50%, but so is that of 0.4.0.
With `--fault mass-move@0` and the seeds 47001 to 47003, `coded` serves 60.9, 62.9 and 61.5%, and `multicast` 61.3, 63.2 and 61.1%. So the gains of 2.7 and 3.8 points above do not hold for a move at the start of the burst.
