# Plays: delivery by playback time

## Problem

A request downloads a whole clip within 20 s, also if its fan leaves after three, and the loss account showed that the venue is short of
airtime only at the peak. A prototype with one long deadline gained 8 points, but promised nothing about playback, and needed a price that
was tuned for each workload.

Figures are simulated, in percent. "Reference" is 2 cells, `mixed` 2 cells, and `feed` 1 cell with low renditions of 1/8, all of seed 1 and
one run each, so a point is noise. They have up to eight segments, unless they say otherwise.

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
| Further splits at 5.2 and 12.2 s instead, which give requests later playback times too | 4 `mixed` cells: 82.1 served and 54.9 coded, against 82.1 and 54.6. Ends at 7, 12, 19, 30 and 52 s gave `feed` 80.7 against 81.3 |
| Segments of a fixed length, with a window of them in the planner | A request needs all at once, and its planning time grows with their number. Not built |
| **Up to four geometric segments after 18.2 s, each at least 1.4 times as late as it starts** | A 60 s clip gets 7. A long clip needs a constant multiple of its playback rate: 1.9 at 240 s, 2.4 at 600 s |

The segments are part of the encoding, so a stored clip keeps its five, and its caches stay valid. It plays with the same code and promise,
and its last segment is due as a whole. With the first price below, five segments refused 16.8% of the reference plays, and seven 10.4%.

| Requests only, 4 cells: served / coded | Five segments | Up to eight |
| --- | --- | --- |
| Reference | 86.2 / 75.6 | 85.9 / 75.7 |
| `mixed`, three seeds | 81.9 / 53.7; 76.6 / 43.1; 83.7 / 57.6 | 80.4 / 53.3; 76.5 / 43.6; 83.7 / 57.6 |

### Crowds

The first attempt was reverted: of 160 requests for one long, barely cached clip, 54% were served instead of 100%. The guess was that a flow costs the
maximum over its requesters in each segment, and that the sum of the maxima grows with the segments. A dump of the schedule refuted it: that sum was
2,680 transmissions with eight segments, and 2,750 with five in a similar crowd.

The growth was in the scenario of the lossy receiver. On a full bus, the model gave airtime in deadline order, so that receiver's repetitions for the early
segments took the airtime of the last one, which then overflowed to the origin once for each requester. With five segments the last was 80% of the clip, and
what remained of it still covered the others.

| Order of the airtime on a full bus | Crowds of 160, four cases | `crowd-overflow` |
| --- | --- | --- |
| Five segments, by deadline | 99 to 100 | 85.0 |
| Eight segments, by deadline | 89 to 91 | 34.0 |
| Passes at the quantiles of the delivery ratios, in flows of 8 receivers or more | 99 to 100 | 34.0: the crowd never got to 8 requests |
| The repetitions that only a flow's worst receiver needs come last | 99 to 100 (two cases) | 36.4 |
| **The same, also in the pass for what the links cannot carry** | | 93.7, as in release 0.4.0 |

Applied to every shared flow, that order let `crowd-on-lossy-bus` accept one more request for a large clip, which displaced small ones: 29.8% served
against 32.3%, and 3.9% of the bytes against 2.9%. It is therefore limited to flows with three expected receivers or more.

### Turnarounds

A sender holds fewer pieces of a shorter segment, so plain multicast changed senders more often. The stored workload `small-cell-409087` has a turnaround of 300 µs.
Over nine origin caps from 192 to 208 Mbit/s, it served 36.3% with release 0.4.0, 36.4% with five segments and 35.3% with eight. The round's senders now also send
their pieces of the request's other late segments, which gives 36.3%.

### Stored clips

A stored clip would need a new encoding, and so a refill, to get these segments. An overloaded `demo` cell with clips of 96 s, mean of three seeds:

| | Originals |
| --- | --- |
| Requests | 86.0 served |
| Plays with five segments, and the price of plays | 78.9 smooth |
| **Plays with five segments, and the price of requests** | 86.4 |
| **Plays with eight segments** | 100 |

A play therefore counts for the price of plays only if its last segment has at most three quarters of the clip. That keeps it for stored clips of 60 s, with which
two reference cells played 88.5% smoothly.

With eight segments, the simulations took 10 to 20% more CPU time. An XOR group's member had a table entry for each of its 32 sets of segments. 256 sets would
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

## The planner's time

A play stays open three times as long as a request, so the pool of XOR groups grows: one reference cell had at most 23,000 groups with requests, and over 166,000
with plays. In a real `feed` cell the planner's thread used half a core, a quarter of it to rank the pool. The search now tests fewer sets above a limit.

| `feed`, seed 42 | Smooth | CPU seconds of the simulation |
| --- | --- | --- |
| No limit | 82.2 | 81 |
| 40,000 groups, and a read-ahead of 0.6 s per percent of load instead of 1 s | 82.6 | 64 |
| 20,000 | 81.3 | 50 |
| 20,000, and 0.4 s; 0.15 s | 82.1; 80.4 | 49 |
| 20,000, 0.4 s, and 1.2 times the measured rate | 75.5, and 6.4% stall | 52 |

The limit is 30,000, which leaves the reference venue's requests their full search.

## Long plays under faults

The `random` presets have plays, but few clips of over 35 s. In 360 seeds of `random` and `random-unplaced` from 930000, every seed was given plays, and two thirds
of them half or a quarter of the playback rate. Eight failed in the build of that sweep, and seven of those also before the shorter segments. In a later build, one passed, and five had late requests only on links
that could not replace a lost radio, which is outside the envelope; up to 31 plays were late, because a play stays exposed for longer. Seeds 930071 and 930179 of
`random-unplaced` each had one further late request or play, which nobody has traced. The presets should draw such playback rates.

## Left

In that `feed` cell, 73.0% of the taps have a smooth original as requests, so halving the remainder needs 86.5%. The fans watch 32 GB, and the cell delivers 42 GB:
about 17% more because a segment is due as a whole, and the rest is work ahead for fans who then leave. A looser price only stalls plays. Sixteen segments would
halve the first part, but double the tables of the search. A placement that favors first segments is the next thing to try.
