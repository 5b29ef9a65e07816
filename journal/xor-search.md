# The XOR search

## Problem

A cell needs about 2,950 transmissions a second, and the venue 118,000. The starting model searched anew for each transmission, from the request with the earliest deadline, in 60 to 100 µs. The budget is 15 µs.

## Options

| Option | Result |
| --- | --- |
| Depth-first search per transmission | Not rebuilt. It repeats the same failing tests for every transmission |
| Enumerate the groups of requests once per arrival, and keep them in a pool | Chosen. Caches do not change during a request, so each set fails at most once |
| Phones that store one slice of every clip, as universal senders | Rejected by arithmetic: below about 4,000 pieces a slice exceeds the quota, and above it random holders suffice |
| The origin computes the XOR and a phone broadcasts it | Rejected by arithmetic: one origin piece plus one transmission serve as many receivers as the two do separately |

A set can be a group only if its subsets are, which prunes the enumeration. Candidate pieces are an AND of bitsets, and senders an AND of ORs of holder rows. Each round ranks the pool by total weight in a lazily updated heap.

## Measurements

`cargo bench -p xorcast-planner --bench search -- cells=16 KEY=VALUE`: 16 piece-level reference cells, on a machine with a load average of 55 to 100 on 32 cores, so the times are upper bounds.

| Setting | Served | µs per transmission | Round p99 |
| --- | --- | --- | --- |
| Default: at most 6,000 sets per arrival | 85.97% | 9.8 | 7.3 ms |
| `max_group_size=3` | 85.58% | 9.8 | 8.0 ms |
| `effort=0.25` | 85.28% | 8.3 | 4.9 ms |
| `effort=0`, the same as `max_group_size=2` | 80.70% | 4.5 | 1.2 ms |

With an earlier allocation (8 cells), 30,000 sets instead of 8,000 gained 0.2 points, so the limit costs little.

## Fewer orders

An order wakes a phone and costs the coordinator a TLS write, which together cost more than the search. Preferring a sender that already has an order in the round gave 1.62 transmissions per order. Also choosing the pieces that such a sender holds gave 1.83, with no change in served share (86.02% against 86.07%). Scarce groups have one possible sender, which bounds this.
