# Cheaper admissions, with unchanged decisions

## Problem

With 100 real cells, the cell controllers were 40% of a replica's process. Of their samples, admissions took 21%, the reloading of phones 8%, the XOR search 29%, and each round's estimates, demands, schedule and grants 25%.
Two earlier attempts had met a flat profile ([overload.md](overload.md)). The goal was half of the controllers' CPU time, by removing work and cache misses.
**It is not met.** In the standard crowd, an admission costs about a third less, and the controllers 6 to 21% less, depending on the measure. `reference` and `feed` gain about 5%.

## What a new clip needs

One simulated cell of the standard crowd, seed 5102, made 515 tests for 375 requests. 375 of those tests built a clip, and 132 of these clips were refused.
The cell had 893 phones, **of which only 250 to 320 shared**. For most clips a phone holds 1 to 30 pieces, so the cost is per phone, not per piece. A cell had up to 100 requests, 74 clips and 8,600 groups.

## Method

`perf record --call-graph dwarf` sampled `xorcast simulate` with `RAYON_NUM_THREADS=1`, in development builds with glibc's allocator. Four cells keep the caches cold. The builds of a comparison ran at the same time,
on a saturated machine whose speed varied by up to 30%. So the tables also divide by the samples of the rounds' search, which the changes did not touch. That understates the gain of a prefetch that also serves the search.
**requests.csv and traffic.csv were identical in every pair of runs**, and the checker passed.

In about a third of the runs, `perf` failed to unwind through the C library, which hid the allocator's tenth of the samples and looked like a gain. The figures of `reference` and `feed` omit those samples in all runs.

## Results

The first series ends at 2f7f1d3f, and the second at f244f359. Each cell has the three seeds' changes in percent.

| | Admissions, first series | Second series | Controllers, first series | Second series |
| --- | --- | --- | --- | --- |
| Standard crowd, 4 cells, seeds 5201 to 5203: samples | -21; -17; -27 | -19; -25; -22 | -14; -13; -12 | -1; -9; -7 |
| The same, relative to the search | -14; -13; -25 | -18; -24; -17 | -6; -8; -10 | 0; -8; -1 |
| `reference`, 2 cells, seeds 5401 to 5403, relative to the search | -10; -16; -18 | -12; -14; -7 | -2; -10; -4 | **+1**; 0; -4 |
| `feed`, the same | -13; -20; -17 | -16; -13; -8 | -2; -3; -3 | -3; -3; **+1** |

A single change is below that noise, so each is shown by its own functions' samples, of about 4,300 in the crowd's three seeds.

| Change | Functions | Before | After |
| --- | --- | --- | --- |
| A clip indexes only the phones that share or offer it | `load_holders`, `index_sharers` | 253; 222; 245 | 176; 215; 200 |
| Demands prefetch their sets, flows share one allocation, and an admission measures only its clip's and its phone's demands again | `list_demands` and its relatives | 412; 406; 487 | 261; 226; 301 |
| Pairing prefetches, and stops at the first empty side | `find_paired_shares` | 168; 151; 172 | 70; 62; 82 |
| Retracted and withdrawn pieces are in sparse maps; this row also has the first one's effect | `reload_phone` | 140; 124; 149 | 92; 87; 110 |
| A round tests the deadlines only until they have slack | `find_obligation` | 151; 121; 132 | 106; 102; 125 |
| Leases are scanned only when one can have expired | `expire_leases` | 50; 55; 63 | 40; 37; 39 |
| Open grants are filtered by request, and their queued pieces are listed once | `issue_grants`, `count_own_pieces` | 123; 159; 114 | 95; 113; 118 |
| Probes and costly work copy less; the scenarios share work | `CellSchedule::new`; `assess_demands` | 620; 309 in total | 605; 315: **no visible gain** |
| Records are read through handles | `Clip::new` | 190; 206; 179 | 101; 77; 98 |
| Side information is listed after the admission | `load_side_information` | 51; 64; 52 | 35; 47; 44 |
| A request is found among the IDs alone | `Planner::handle_message` | 105; 101; 134 | 104; 96; 128: **no visible gain** |
| A union of holders prefetches its rows; two crowds and `reference`, at a higher sampling rate | `assign_row_union` | 427; 381; 291 | 395; 355; 222 |

Real replicas should gain more from two of these, but that was not measured against the old build. Their state has 100,000 phones, so each record cost more. And every `Status` reloaded its phone in every clip,
which now needs a change of its records or offers. A fifth of that reloading was `memcmp` of two empty slices, probably because a masked load from a dangling pointer takes a slow path.

A real replica with 4 cells then spent 1.1 s on the admissions of about 1,100 requests, in one run of a development build. The simulator's `PlannerThread` keeps its 3 ms per tested rendition, which slower hosts had shown.

## Costs

- A phone that starts to share is indexed in every open clip while those are cold. That takes back about half of the first row's gain; I had expected a third of the old cost to remain.
- A handle is as old as the phone's last change or `Status`. A version's index can be reused after a purge, so a handle has no record of a version that is newer than itself.
- A cell keeps about 150 bytes more per phone, and a clip 40 KB less.
- The planner has one `unsafe` block, for the prefetch instruction. Other processors than x86-64 prefetch nothing.

## What failed, or was not built

| Idea | Outcome |
| --- | --- |
| AVX-512 for listing a phone's pieces | 1, 15 and 200 pieces took 96, 121 and 1,085 ns instead of 93, 122 and 1,493. Four lanes take 45 ns for one piece, which saves 1% of an admission |
| Transparent huge pages, through glibc's tunable | No gain in one run |
| Prefetches in the matcher and in a request's search, and one kernel for a plain transmission's partners | `take_match` fell by 13 to 25% and `add_request` by 4 to 10%, which is 1 to 3% of the controllers; `match_plain` not at all. Not landed, because the rounds were being redesigned |
| An exact bound that refuses an original before its clip is built | The price must record the request's cost, which needs the clip's holder counts |
| A matrix of holders only for accepted originals | Listing the pieces is two thirds of the indexing, and the counts need it |
| One array of lengths per cell and clip | A phone's arrival would write 1,200 scattered lengths, and arrivals are as frequent as new clips |
| Lists instead of bit sets for scarce clips | A list needs two dependent misses, and the lines of a row load together |
| Standby and idle cells, `next_timeout` | Below 2% of the controllers in the real profile |
| Another Ed25519 library | Signatures are 3% of the controllers there |
| Grants, pairs or the schedule in every second round | It changes decisions. An unrelated change of the reports moved the served share of four cells by up to 3 points, so showing a loss below 0.1 needs hundreds of cells |

## What stands in the way

In the real replica's last profile, the rounds' search and that of new requests have 32% of the controllers' samples, the rounds' other steps 28%, admissions 18%, and inputs 14%. No function has more than 3.5% by itself, and the largest ones read sets that have left the cache.
In `reference` and `feed`, the two searches have about two thirds. Halving the total thus needs fewer or longer rounds, or a smaller search. Each costs startup time or served share.
