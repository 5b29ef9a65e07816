# An upper bound on the served share

## Problem

We needed to know whether the refusals that remain are due to the placement or to the schedule.

## Options

Rough estimates of three placement-independent bounds (the uncoded-placement converse over time windows, at most two terms per XOR,
and holders among concurrent requesters) all came out near 100% for the reference venue, so none was built. What limits us is the
finite piece count and the need for a sender, and those depend on the actual pieces.

So `xorcast bound` takes the placement as given, enumerates every set of requests that one transmission can serve, and bounds a
linear program over them. Any dual solution is valid, so no solver is needed. The reference venue has 25 million sets.

## What failed

- Plain subgradient steps stalled at 8.2 on a test whose optimum is 7. Smoothing the corners gave 7.3, and smaller steps 7.4.
  Sharing each interval's gradient among its nearly cheapest time slices brought it within 1%.
- The first version let a member of a set be its sender, because requesters count as seeds. That removed the sender constraint:
  1.1 million sets per cell.

## Result

For 40 reference cells, seed 1000: `unicast` at most 69.7%, `multicast` 81.4%, `coded` 100%. An earlier allocation on one cell
with seed 1 gave 98.2%. With 4 cells and a 17 s deadline, about what the fault reserves leave, `coded` is bounded by 99.5%.

So the bound says nothing about `coded` at the reference rate, except that the placement alone does not rule out serving everyone.
Where it is below 100%, the simulator is 9 to 16 points under it, for `multicast` too, so much of the gap is foresight and
reserves. It could be tightened by letting each cached piece serve only one set, and by starting seeds at completion.

For `xorcast workload generate --cells 4 --seed 1000`, with `--set bus_mbit_s=RATE`:

| Mbit/s | `coded` simulated | `coded` bound | `multicast` simulated | `multicast` bound |
| --- | --- | --- | --- | --- |
| 400 | 42.7% | 53.1% | 43.1% | 53.1% |
| 800 | 61.5% | 77.6% | 52.9% | 64.2% |
| 1,600 | 89.1% | 100% | 73.7% | 82.8% |
