# An allocation per cell

## Problem

One forecast served the whole venue. An away section requests other clips, and its phones stored the home crowd's.

## Design

| Question | Options |
| --- | --- |
| What does an editor state? | A complete forecast per cell on its own scale leaves later clips without a weight. **Single weights that replace the venue's**, on its scale |
| How do old weights end? | Merging would keep the last opponent's weights. **Each import replaces all of them** |
| Layouts | One per cell would invalidate a phone's pieces when it moves or changes its ticket. **The venue's, from the mean forecast of the cells**, so a clip that only one section requests still gets recovery pieces |
| Optimizer runs | One per cell would delay a highlight in a large venue. **One per different forecast**, at most 16 |
| The last match's demand | A cell has about 375 viewers for 600 clips, too few for a forecast of its own or for clustering. **The operator names the sections**, whose viewers are pooled |
| Demand during a match | One factor per clip corrects every cell's share. The planners' price still uses the venue's share |

## Result

`--cells 4 --away-cells 1`, seed 1, one run each. The section ranks the clips independently of the home crowd, which is the extreme case.

| | Served | Coded share |
| --- | --- | --- |
| One forecast | 81.1% | 63.1% |
| The section's own | 86.4% | 76.2% |
| For comparison, the venue without a section | 86.2% | 75.6% |

## Rejected: an allocation per cell size

[cell-sizes.patch](cell-sizes.patch) groups cells by their roles in use, in steps of the square root of 2, and runs the optimizer for each size. The
workload is `mixed` with cells of 700, 1,000, 1,300 and 1,800 phones, no moves, and complete fills on sharers. Figures are served and coded share.

| | Seed 1 | Seed 2 |
| --- | --- | --- |
| One allocation | 78.6%, 55.6% | 75.5%, 53.8% |
| By size | 80.4%, 55.4% | 73.5%, 49.7% |
| By size, for twice the forecast demand | 81.4%, 58.3% | 76.5%, 54.6% |
| One allocation, for that demand | 81.0%, 59.6% | not run |

The first seed looked like a gain of 1.8 points, and the second lost as much. The model takes a small cell for a lightly loaded one, and spreads
its quota over large clips. The gain was in [the assumed demand](loss-account.md), not in the sizes. Sizes would also have made the allocation depend on the enrolments.
