# Planner time per transmission

The goal is 6 µs. It is **not met**: the last section has the current figure. The changes before it leave all decisions as they were.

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

## Matching by sender

The changes above left the decisions alone. This second attempt did not. Per cell, the search tested 830,000 sets and loaded 445,000
groups for 300,000 transmissions, and each load listed up to 96 candidates per term and united their holders.

| Change | Reason or result |
| --- | --- |
| Each clip also has a row of pieces for each phone. Only scarce terms unite holders; each remaining sender's row is intersected with the candidates | No candidate limits, and one pass finds all that a sender can send. It doubles a clip's index, to 0.9 MB in the reference cell |
| Sets are whole blocks of 512 bits, rows start at cache lines, and the kernels are also compiled for AVX2 and AVX-512 | Wrong guess: that iterator adapters would be inlined into them. They were not, and the planner took 20 µs or more instead of 11 |
| A group with at most 14 possible senders stores them | Loads of triples for a round's current senders fell from 390,000 to 140,000 |
| A set's loaded candidates filter its extensions | 15,000 sets per arrival cost about 3% more time than 6,000 |
| Groups enter the heap in bands of value, and an obligation ends when its targets are complete | Heap pops for obligations fell from 960,000 to 520,000 |
| Rejected: the phones' rows as the requesters' side information | 11% slower than the compact rows, probably from TLB misses |

| Against aaa09c1, three alternating runs | Before, µs | After, µs |
| --- | --- | --- |
| The first three rows and the bands, on a slow machine | 16.3 (16.2 to 16.4) | 11.8 (11.5 to 11.8) |
| All rows, with the larger search and exact segments of [xor-search.md](xor-search.md) | 11.0 (10.6 to 11.2) | 8.4 (8.4 to 9.8) |
| The same with the final weights, and with sender lists that are not searched again | 11.4 (11.1 to 15.0) | **9.2** (9.0 to 9.3) |

d2ece98 takes 4.7 µs (4.6 to 5.0) where this takes 8.3 (8.3 to 8.9). It has no playback times, and its orders are a third shorter.
The goal is not met. About two fifths of the time are in the bitset kernels, and a sixth is the ranking. The larger search and the exact
segments spent a part of what the matcher saved, for 0.5 points of served share.
