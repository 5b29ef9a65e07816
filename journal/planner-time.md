# Planner time per transmission

The goal is 6 µs. It is **not met**: the planner takes 10.4 µs, down from 11.7 µs. Every change here leaves all decisions as they were.

## Measurements

`cargo bench -p xorcast-planner --bench search -- cells=2`, in alternating runs on otherwise idle 32-core AMD EPYC virtual machines. Each comparison had its own machine, so only figures within one row are comparable. They are medians and ranges.

| Comparison | Runs | Before, µs | After, µs | Round p99, ms |
| --- | --- | --- | --- | --- |
| aaa09c1 to 3f0f300, the priced schedule | 3 | 11.4 (10.7 to 11.6) | 11.7 (11.4 to 14.1) | 6.5 to 6.1 |
| 3f0f300 to the changes below | 5 | 11.7 (11.2 to 14.9) | **10.4** (10.2 to 11.3) | 6.5 to 5.4 |
| The same, on a slower machine | 3 | 16.6 (16.2 to 16.6) | 11.6 (11.5 to 14.8) | 9.1 to 6.2 |

The benchmark's mock cell served 89.8% of the requests at aaa09c1, and 88.0% at 3f0f300 and after it.

## Changes

Shares are medians of all `perf record` samples of the benchmark on the slower machine. They include the mock cell.

| Part | Before | After | Change |
| --- | --- | --- | --- |
| Loading a group's candidates and senders | 30% | 25% | A test stops at the last term's first candidate that a sender holds. Holder rows are read 8 at a time, until every sender is covered. A term's sets are intersected in one pass. Bits are listed 4 at a time |
| Ranking, with the heap | 11% | 10% | One word for each heap entry, and no branch for each group. No gain was shown for this part alone |
| Listing phones' cached pieces | 7% | 8% | None |
| Counting each piece's holders | 3% | 3% | None |

Rejected: sizing each word's output with `count_ones`. Baseline x86-64 has no instruction for it, most words are empty, and loading kept its 30% of the samples.

## Equal decisions

requests.csv and traffic.csv of `xorcast simulate` are identical before and after for these workloads, and for the first one with `--scheme grouped`:

```sh
xorcast workload generate --preset reference --cells 1 --fault leader-crash --output first
xorcast workload generate --preset mixed --cells 2 --output second
```

## What remains

No function has more than about a tenth of the samples. The hottest instructions of the search load holder rows and side information, so 6 µs probably needs fewer group loads, which changes decisions.
