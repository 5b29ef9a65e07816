# Placement chooses the renditions

## Problem

Low renditions got their spread copies and 3% of the quota on every network. Without a radio, the cache held ten originals, and 65% of the reference demand played.
With 250 phones on 24 Mbit/s, 80% played.

## Design

At given prices, storing a low rendition and upgrading it to the original both save bytes in proportion to the clip's popularity. So one number decides the mix: the
low renditions' storage. A bisection finds the least at which the model carries all their requests, and the existing optimizer divides each part. A venue in which
the former amount suffices keeps its allocation, so the reference venue is unchanged.

A cell without a radio is a section with its own piece counts in the venue's layouts ([cell-allocations.md](cell-allocations.md)).

## Results

Seed 8801, low renditions of 1/8, no radio and no channel limit. The origin's cap is scaled to 40,000 phones.

| Origin, Gbit/s | Step | Original, % | Played, % | Started within 1 s, % | Startup p99, s |
| --- | --- | --- | --- | --- | --- |
| 10 | Before | 27 | 65 | | |
| 10 | Placement, and originals book at most 16% of the cap | 0.1 | 99.9 | 82 | 12.0 |
| 40 | Placement | 42.5 | 100 | 29 | 14.3 |
| 40 | Originals book at most 40% | 40.6 | 100 | 100 | 0.17 |
| 40 | At most 24% | 39.9 | 100 | 100 | 0.15 |

With channels, as in the preset `wifi` (200 phones per 100 Mbit/s, seeds 9101 and 9102), and the final constants:

| Origin, Gbit/s | Phones | Original, % | Played, % | Started within 1 s, % | Startup p99, s |
| --- | --- | --- | --- | --- | --- |
| 10 | 40,000 | 0 | 99.4 | 78 | 12.5 |
| 12 | 4,000 | 0.5 | 99.8 | 96 | 5.9 |
| 12, channels of 200 Mbit/s | 4,000 | 0.6 | 100 | 100 | 0.21 |
| 40 | 4,000 | 27 | 99.9 | 88 | 10.4 |

With 250 phones per cell on 24 Mbit/s, 99.9% play and 2.7% get the original, instead of 80% and 25%.

## Wrong guesses

- **Placement alone would fix the startup.** It got worse with a faster origin. Originals filled the bookable 72% of any cap, deadline grants then took 90% of it in the order of
  the deadlines, and a new request's first segment waited for all earlier clips. Limiting the *booking* costs only 2 points, because preemptible grants keep the origin busy.
- **The model's refused share suits every network.** It needs a load below 0.68, but without a radio, admission gives low renditions precedence, and a load of 0.92 still had a p99 of 0.17 s.
  At 15 Gbit/s it stored no original. The limit there is now a load of 0.82.

At 10 Gbit/s the uncached low renditions need 11 Gbit/s for 90 s. They play only because the backlog may reach the deadline, so each original at the start costs eight plays at the end. The
allocation tells admission that load, because the measured arrivals show a burst a second too late, when the originals have filled the origin.

## Open

- **The startup p99 misses 1 s on channels of 100 Mbit/s** ([bug](bugs/wifi-startup-under-load.md)).
- With a radio, low renditions always get their spread copies first. If they are so large that the bus cannot deliver any, that plays less than no radio does (0% and 7% with originals of 9 GB).

## `xorcast plan --seats`

It simulates a sample instead of using the allocation's model, whose constants only rank allocations. 40,000 seats with 200 channels take 80 s of CPU time. Played / original / started, in %:

| Deployment | `plan` | A larger simulation with seed 9103 | Its phones |
| --- | --- | --- | --- |
| Wi-Fi alone | 98 / 0 / 72 | 98.3 / 0 / 75.0 | 20,000 |
| Origin inside the venue | 99 / 19 / 94 | 99.9 / 17.2 / 93.4 | 20,000 |
| Broadcast radio | 100 / 78 / 100 | 100 / 80.3 / 99.9 | 8,000 |
