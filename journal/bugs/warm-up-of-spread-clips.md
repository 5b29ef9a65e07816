# The origin sent every piece of a spread clip that an unfinished cache lacked

State: fixed

It was the remainder of [the warm-up's cost in a lightly loaded venue](warm-up-of-light-venue.md), found by varying that test's popularity.

**Cause.** A venue keeps spread clips if it is busy, if coding all clips does not fit, or if that would displace popular whole clips. Each of their pieces
had one holder. A third of the phones with a fifth of their cache then cost the origin up to 27 copies in a cell with 20 clips.

**Fix.** A spread clip's code is half as long, so each piece has two holders. It needs 5.1 instead of 4.5 copies to survive the tolerated sharer loss. The optimizer
solves both forms, and takes this one if it fits and costs under 1 point of the modelled served share and under 6 points of cache hits. The test's venue needs
5.2 copies instead of 26.0. Variants with 14 to 50 MB per phone that needed 8.1 to 27.4 need 2.1 to 7.6. [Tail clips](warm-up-of-tail-clips.md) keep one holder, and so does a version that 0.3.0 has placed.

**Cost.** Simulated served shares, before and after:

| Workload | Before | After |
| --- | --- | --- |
| `reference`, 2 cells, seeds 8801 to 8803 | 85.7; 87.1; 86.1% | 85.6; 87.3; 86.3% |
| `unforecast`, the same | 76.5; 81.7; 82.7% | 76.4; 81.9; 83.2% |
| `multicast` in both, seed 8801 | 69.1; 66.3% | 68.9; 67.1% |
| `demo` with 30, 60, 120 and 200 phones, three seeds each | 82 to 100% | equal |
| Means of six stress presets, 100 seeds each | 55.5 to 83.6% | within 0.2 points |
| `small-cell-409087` and `409162` with an outage reserve, which lose nearly all sharers | 38.6; 44.2% | 35.2; 36.7% |

A clip with fewer than 5.1 copies has up to 12% fewer different pieces after a sharer loss, which probably explains the last row. An allocation solves the model up to six times instead of four.

**Failed attempts.**

- Two holders in every venue. Cells of 30 phones served 80.0, 84.4 and 80.0% instead of 86.7, 86.7 and 82.2%, and a cell of 20 lost 11 points of cache hits.
- Two holders with 4.5 copies. Low renditions no longer survived the tolerated sharer loss.
- Two holders with a margin for small cells that has since been [removed](small-cell-sharer-loss.md). `small-cell-409087` had a late request, or served 39% instead of 57%.

**Tests** in xorcast-sim: `unfinished_caches_cost_few_copies_beside_two_whole_clips` and `unfinished_caches_cost_few_copies_of_spread_clips_that_cannot_be_coded`.
