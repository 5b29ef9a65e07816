# One price from the measured arrivals

## Problem

Release 0.2.0 refused by a cell's momentary backlog. It filled the bus with whatever came first, and then turned cheap requests away
at the peak. A new planner also began without any knowledge of the burst. The reference venue hid this, because its arrivals are even
and its clips have one size.

## Design

A cell serves the most requests if it accepts those below one cost limit. The limit is the one at which the forecast requests take
the backlog to a target within a horizon. The forecast continues the venue's measured trend, and the costs are expected to resemble the
recent ones. Both come from the replicated state, so a takeover changes no price.

## Options

| Option | Result |
| --- | --- |
| One horizon and a target backlog | Chosen |
| The highest constant price that never overfills the window at any horizon ([price-horizons.patch](price-horizons.patch), an early version with experiment switches) | Optimal in a fluid model, and no better in the simulator |
| A fixed ratio between estimated cost and real airtime | The best value differed between the reference venue and `unforecast`. Each cell now measures it |
| Coarse cost classes | The limit was biased by the rounding. There are now 12 classes per doubling |
| Full credit for expected XORs; spare origin divided by the cells' prices; a term for the early segments' occupancy | No gain |

## Constants

Random searches over up to 14 constants at once set the starting point. Then each was changed alone. These runs used 8 or 10 cells,
which is fewer than a fit should have; only the confirmation runs had 40. Differences below 0.2 points are noise.

| Change, in points of served share | Reference | `unforecast` |
| --- | --- | --- |
| `HORIZON_SHARE` 0.9 | 0.0 | -0.1 |
| `FINAL_OCCUPANCY` 1.35 | +0.1 | 0.0 |
| `UNIT_RESERVE` 0.3; 0.45 | -0.4; not run | -1.2; 0.0 |
| `MIN_OCCUPANCY` 0.66 | 0.0 | 0.0 |
| Free airtime below an occupancy of 0.5, not 0.29 | +0.3 | -0.3 |
| `EFFICIENCY_MEMORY_S` 40; 7 | 0.0; not run | -0.2; -0.2 |
| `AIRTIME_EXPONENT` 0.45 | not run | -0.4 |
| `MAX_OVERFLOW_SHARE` 0.5 | not run | +0.2 |
| `NEW_SENDER_DISCOUNT` 0.9, which gives longer orders | not run | -0.3 |

`RESERVE_EXPONENT` was searched only together with others.

### Later changes

| Change, in 10 or 20 cells | Reference | `unforecast` | Other |
| --- | --- | --- | --- |
| Free airtime below 0.44, not 0.29. Chosen | +0.25 | -0.05 | Small `random` venues +0.5 |
| Free airtime below 0.58 | +0.25 | -0.4 | `churn` +0.5 |
| Cost divided by the size to the power 0.25 | +0.05 | -0.25 | `uneven` -0.3, and +0.5 by bytes |
| Spare grants expire sooner, and so go first, in cells that refuse more. Chosen | +0.1 | +0.25 | Worst cell +0 to +2.1 |
| Such cells get a larger window instead | +0.15 | -0.05 | Worst cell +0.3 to +2.0 |
| The target falls exponentially with the later load, and 14 other constants are merged or dropped. Chosen | 0.0 | -0.15 | `--demand 3` -0.5 in 4 cells |
| `AIRTIME_EXPONENT` 0.75 | +0.2 | -0.2 | |
| `FINAL_OCCUPANCY` 1.15; `MIN_OCCUPANCY` 0.65 | -0.15; 0.0 | -0.1; -0.3 | |

An offline choice among the same requests, at the same total cost, bounds what a better price could win in `unforecast` (20 cells). It
is 1.1 points within a cell and 15 s, and 2.5 across all cells, between which only the origin can move capacity. Across the whole burst
it is 3.9, but playback times keep a bus from borrowing more than a few seconds.

## Result

On two full-venue seeds that were used for tuning, `unforecast` serves 79.3%. Release 0.2.0 serves 75.0%, and 77.5% with its late-request
causes patched. The goal was 6 points more than the release. Every constant is on a plateau, so the rest is not in the price.
The reference venue gains nothing: with even arrivals and equal sizes, the backlog alone was already a good price.

## Costs

- With mixed sizes the price prefers small clips. `uneven` serves more requests and 1.8 points fewer bytes.
- A venue of one or two small cells has few arrivals to measure, and serves about half a point less than with the backlog alone.
