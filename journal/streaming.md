# Plays: delivery by playback time

## Problem

A request downloads a whole clip within 20 s, also if its fan leaves after three, and the loss account showed that the venue is short of
airtime only at the peak. A prototype with one long deadline gained 8 points, but promised nothing about playback, and needed a price that
was tuned for each workload.

Figures are simulated, in percent. "Reference" is 2 cells, `mixed` 2 cells, and `feed` 1 cell with low renditions of 1/8, all of seed 1 and
one run each, so a point is noise. **They have the further segments below, which the product lacks,** unless they say otherwise.

## A play is a request whose segments have their own deadlines

Segment `s` is due at the deadline plus its start time. The admission model already took a list of demands in deadline order, so the
invariant, the scenarios, the ledger, grants and takeovers needed no second mechanism. The whole play is booked until its phone closes it,
although most fans leave: the promise cannot depend on an estimate. Plays count on no found XOR, because a pair is safe only if each
side has one deadline.

Playback itself runs about 17 s ahead of the promised times. That slack is why the invariant, which counts only plain multicast, admits
a load that needs XORs to play without a stall.

## The part after 18.2 s

A segment decodes only as a whole, and the fifth held everything after 18.2 s.

| Option | Why, or why not |
| --- | --- |
| Send the last segment stripe by stripe | Frames, XORs and reports deal in whole pieces, and a venue with small pieces has one stripe. Not built |
| Send its source pieces in order | With 50 stripes a source piece is no range of time. Most cached pieces are recovery pieces, which would help only at the end, and each lost source piece would need that very piece from a sharer. Not built |
| Segments of a fixed length, with a window of them in the planner | A request needs all at once, and its planning time grows with their number. Not built |
| Up to four geometric segments after 18.2 s, each at least 1.4 times as late as it starts ([patch](streaming-segments.patch)) | A 60 s clip gets 7. A long clip needs a constant multiple of its playback rate: 1.9 at 240 s, 2.4 at 600 s |

The segments are part of the encoding, so a stored clip keeps its five, and its caches stay valid. It plays with the same code and promise,
and its last segment is due as a whole. With the first price below, five segments refused 16.8% of the reference plays, and seven 10.4%.

| Requests only, 4 cells: served / coded | Five segments | Up to eight |
| --- | --- | --- |
| Reference | 86.2 / 75.6 | 85.9 / 75.7 |
| `mixed`, three seeds | 81.9 / 53.7; 76.6 / 43.1; 83.7 / 57.6 | 80.4 / 53.3; 76.5 / 43.6; 83.7 / 57.6 |

**The patch is not applied, because it harms crowds of requests.** With 160 requests for one long, barely cached clip and a small origin, 54%
were served instead of 100%: the booking for a sharer loss rose from 0.74 to 0.90 of the cap. The cause is probably that a flow costs the maximum
over its requesters in each segment, and the sum of those maxima grows with the segments. Merging the demands of a request's last segments may fix it.

| Smooth share | Reference | `mixed` | `feed` |
| --- | --- | --- | --- |
| **Five segments** | 88.5 | 76.7 | 76.5 |
| With the patch, 20 cells, one seed | 93.5 | 85.0 | 79.7, with a fifth of the search |

With five segments, an overloaded `demo` cell with clips of 96 s played 75% smoothly, and served 85% as requests: the price is tuned for the patch.

With the patch, the simulations took 10 to 20% more CPU time. An XOR group's member had a table entry for each of its 32 sets of segments. 256 sets would
have limited a cell to 255 coded requests, so a member now has two indexes into tables of 16, and takes the higher value.

## The price

For each horizon from 15 to 200 s, the accepted work that is due by then and the forecast arrivals' work must fit the bus. The tightest
horizon gives the share of the arriving work that fits, and the venue's histogram of costs turns that into a price. Three things are measured:

- **The gain:** how fast the plain backlog falls during full rounds. It was 1.3 to 2.0, and falls within a burst, as the easy XORs go first.
- **Watch times:** a rate of leaving for each age. An open play only shows that its fan has stayed so far, so a mean would be biased.
- **An arrival's work** by due time.

A new planner starts with a gain of 1 and fans who stay, which is cautious, and has measured both within seconds.

| Smooth share (share that stalls) | Reference | `mixed` | `feed` |
| --- | --- | --- | --- |
| The measured rate; airtime is free below an occupancy of 0.5 | 77.7 (11.9) | 77.7 (5.4) | 64.2 (12.1) |
| 0.85 times the rate; free below 0.3 | 94.4 (0) | 87.2 (3.0) | 78.1 (6.3) |
| 0.9 times, less 3 s | | | 82.0 (0) |
| 1.1 times, less 5 s | | 86.8 (1.1) | 82.3 (0) |
| 1.2 times, less 5 s | | | 78.5 (3.9) |
| The same with the weights below | | | 82.6 (0.1) |
| 0.9 times, less 1.5 s, with those weights | | 85.6 (3.6) | 83.1 (0.2) |
| The measured rate less 4 s, with a fifth of the search | 92.8 (0) | 89.5 (0.4) | |
| Horizons up to 30 s only | | | 74.7 (0) |

The product uses 1.05 times the rate, less 4 s. Overload is a cliff: playback obligations then choose plain transmissions, the gain falls,
and many plays stall together. Accepting 5% too many cost 17 points, and a little caution costs one.

Wrong guesses:

- That a feed needs only short horizons, because its plays are short. A steady price from the start of the burst was 8 points better.
- That a strict test of each new play's playback times could replace the reserve. It refuses cheap and costly plays alike: 76.9 in `feed`.
- That one price could serve both kinds. With 2% plays, this price served 83.5% of the requests and stalled 5%: deadlines limit requests,
  and they count on no XOR. A cell now uses it while most of its open requests are plays. With half of the taps as plays, 88.5% of
  the requests were served, and 90.7% of the plays were smooth.

## Rounds and read-ahead

A segment that is due within 5 s weighs 1.5 like a request's early ones, and a later one 0.8, times the square of the probability that its
fan stays. Its pace leaves more of it for the end. Discounting popular clips, which later fans could share, or weighing more receivers
higher, each removed about half of `feed`'s stalls by itself, and was not kept.

On a lightly loaded bus, a segment opens 5 s before the previous one plays. Waiting longer would raise the rate that a fault needs above
the booked one. The read-ahead grows with the load, because work ahead is what carries the peak. A fixed minimal read-ahead changed
`feed` by less than a point.

## Left

- In `feed`, whole segments are 17% more than what the fans watch (56.5 against 48.4 GB per cell). Halving the taps without a smooth
  original needs about 14% low renditions, and every price stalled plays below 16.7%. A placement that favors first segments is the next thing to try.
- Three times as many requests are open, so the pool of XOR groups is larger, and a cell of plays takes about twice the CPU time of one of
  requests. A third of that ranks groups. A fifth of the search saved 40%, and cost about a point; a replica that is short of CPU reduces it by itself.
