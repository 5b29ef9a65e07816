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

## Result

On two full-venue seeds that were used for tuning, `unforecast` serves 79.3%. Release 0.2.0 serves 75.0%, and 77.5% with its late-request
causes patched. The goal was 6 points more than the release. Every constant is on a plateau, so the rest is not in the price.
The reference venue gains nothing: with even arrivals and equal sizes, the backlog alone was already a good price.

## Costs

- With mixed sizes the price prefers small clips. `uneven` serves more requests and 1.8 points fewer bytes.
- A venue of one or two small cells has few arrivals to measure. Over 24 seeds each, `random` fell from 87.5% to 86.6% and
  `random-unplaced` from 74.4% to 73.7%, and `random-crowds` rose from 60.4% to 61.9%. Free airtime below 0.5 gives 88.2% and 75.7%
  for the first two. It was rejected for its cost in `unforecast`, and is the first thing to try as a function of the measured count.
- The count of named numeric constants in admission and the planner rose from 110 to 118. The goal was clearly fewer.
