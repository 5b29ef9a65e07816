# An allocation without history

## Problem

Up to 0.4.0, each allocation was a revision of the previous one. It moved towards the optimum within a download limit, kept the rest
of the quota empty, and recorded both in the replicated state. Phones evicted whatever it did not assign. Six open bugs had that cause:
[takedowns](bugs/takedown-evicts-other-clips.md), [later top-ups](bugs/top-up-evicts-earlier-top-up.md), [overcommitted quotas](bugs/top-ups-overcommit-quota.md),
[an undone quota](bugs/undone-quota-change-keeps-placement.md), [restores](bugs/restore-evicts-refilled-pieces.md) and
[a clip at kickoff](bugs/unplaced-clip-at-kickoff.md). An independent model tester also took down six highlights in a cell of 16 phones:
caches kept 79,280 of 123,280 pieces, and `readiness` said 100%.

## Design

The optimizer already had one order of increases, cut at the quota. The allocation now is that order, after three groups of minimums:

1. Clips that were published during the match get what a cell needs after the tolerated sharer loss. The group takes at most half of the quota.
2. Every clip gets the optimizer's base fraction.
3. A clip that the optimum makes rebuildable gets what its *frozen* layout needs for that. What exceeds the optimum takes at most a tenth of the quota.

At first, the third group had no limit. In a season with cells of 40 phones, 27 formerly whole clips then took 0.53 of their size each, and 12 of the 13
most popular clips fell from whole to 0.13.

If the optimum violates no minimum, it is returned as it is, so a first allocation equals that of 0.4.0, and freezing its layouts changes nothing.

A top-up must not change between coded and whole clips. It used to read that choice from the previous allocation. It now optimizes the clips
from before the match with the editors' forecast, which costs a second run of the optimizer.

A top-up can change every clip's amount. That is harmless, because in a match a phone evicts only for new clips and for clips below their
rebuild minimum, and fills other clips only into free space. This replaces the rule of 99% and the rule of a tenth plus one piece.

## Options

| Question | Rejected | Reason |
| --- | --- | --- |
| Frozen layouts | Pricing each clip with its frozen layout (not built) | The allocation would change when the first phone enrols, and at the upgrade |
| The minimum on the phone | The amount for the tolerated sharer loss (not built) | It equals the assignment of a spread clip. Each top-up changes the rounding on a few phones, so hundreds of clips would be broadcast. The amount for the forecast refusals is 1.5 copies against 4.5 or more, and a test finds no earlier clip below it on 200 phones |
| "Minimums first" | The minimum of every clip, and then the rest (not built) | A partial fill would lose about a tenth of a quota of coded pieces, and a match could not tell an unfinished clip from a complete one. Whole clips are ordered instead, so a first fill has the order of 0.4.0 |
| Order of eviction | A priority for each piece in the assignment | The ratio of stored to assigned length needs no field |
| Download limit | A budget per match on the phone (not built) | Free space and minimums would be exempt, and the measurements below show no churn that is left to limit. The app has `set_fill_allowed` and `set_fill_fraction` |

## Downloads without a limit

Shares of the typical quota that one phone downloads in the reference venue, when 60 of 600 clips are replaced. 0.4.0 limited each to 0.2,
and left the remainder empty or misplaced for further matches.

| Replacement | `coded` | `multicast` |
| --- | --- | --- |
| Every tenth clip, in 1 allocation | 0.099 | 0.116 |
| The same in 6 | 0.100 | 0.116 |
| The same in 120, with each takedown separate | 0.224 | 0.232 |
| The 60 most popular | 0.510 | 0.850 |
| The 60 least popular by new most popular ones | 0.365 | 0.406 |
| Typical quota halved, doubled, or five times as large | 0.17, 0.17, 0.21 | 0.15, 0.08, 0.11 |

I expected that many small allocations would move marginal clips back and forth. They do not: the third row doubles only because a takedown's space is refilled
before the publication needs it.

One wrong guess: capping a new clip's fraction in the `origin` scheme gave 360 s of the cap instead of 300, because a phone gives its last free pieces to
the first incomplete clip. Capped clips now come last.

## Readiness

It added the expected supply, and allowed a deficit of 1%. It now calls admission's lower estimate, ignores withdrawn pieces and allows no deficit.
The forecast refusals remain a forecast. An assignment always fills the quota, so 100% cannot stand beside unused quota, and the command prints it only
if every clip has a holder and the allocation is current.

## Not covered

A phone compares stored layouts only with the entries of its assignment. After a restore that loses layouts, it can keep pieces of a clip
that has no entry, under another layout, until it needs their space. Requesters verify every piece.

## Results

In the tester's scenario, the caches return to all 123,280 pieces within seconds.

Both versions ran on the same files, once for each seed, and broke no promise. The new one also had that day's changes of the protocol and of
load shedding, and not yet the limit on the third group.

| Workload | Seed | Served, 0.4.0 | Served | Coded share, 0.4.0 | Coded share |
| --- | --- | --- | --- | --- | --- |
| Reference | 33402 | 86.7% (13,009) | 86.7% (13,001) | 75.9% | 76.0% |
| `unforecast` | 33401 | 80.8% (12,122) | 80.7% (12,111) | 56.2% | 54.5% |
| `unforecast`, 20 cells | 33301 | 83.2% | 83.1% | 61.1% | 59.9% |

I did not isolate the cause of the lower coded share with highlights. 700 stress schedules of `random`, `random-unplaced` and `random-mixed` from seed 33500000 passed.
