# Placement over the radio

## Problem

Every phone downloaded its part of a highlight from the origin, so 6% of a clip per phone took 300 s of the whole cap. A phone
that missed its fill competed for the same cap. Meanwhile the bus was idle until halftime.

## Design

Phones tell the planner which versions they lack. It polls them for the pieces, has each piece sent once, and polls again. The
options below were decided by arithmetic for a reference cell; only the bold ones were built.

| Question | Options |
| --- | --- |
| Who knows what is missing? | The planner could derive it from roles and records, but not losses, quotas or `set_fill_allowed`. **The phones answer polls**, which also covers restarts and takeovers. |
| Losses | A fountain code over the broadcast needs every phone to receive and decode the whole clip for its 2%. **Repetition of the missing pieces**; a phone keeps partial pieces, since only 69% of the pieces of 50 frames arrive whole. |
| What does a phone receive? | With a subscription to the clip, an unfinished phone gets about 40 GB for 0.75 GB. **A subscription to pieces.** A real radio still has to listen to the rest; that energy is not measured. |
| Hashes | Keyed 4-byte symbol hashes cost 0.3% of what each phone stores: 1.9 copies per cell for a whole clip. A signed table on the bus costs each phone about 25 signature checks per clip. **The existing signature over a piece list, without the pieces**: 264 bytes per phone and megabyte. Only a mismatch fetches the hashes, which name the sender. |
| Origin cost | Fetching `k` pieces and encoding on a phone costs 1 copy, but needs one phone to receive and encode the clip. **Relays fetch the placed pieces**, and a new layout has at most 1.5 `k`. |
| Pieces that no sharer holds | A phone's own download saves airtime, but can wait minutes at the origin and delay a highlight. **Relays for these too.** |
| Reports | One per phone and clip would be about 3,800 Raft entries a second in 40 cells. **At most one per phone in 15 s**, about 500 a second; 5 s for a new clip. |
| Yielding | **No order while a request is open**, rounds of 20 ms, and a rate that falls when an order's result is late. |

## Results

Simulator, `unforecast`, default scale unless noted. Bytes are converted to full scale.

| Highlight | Origin egress, in copies per cell | Time to the last phone's record |
| --- | --- | --- |
| `coded`, 41 to 163 MB | 1.57 to 1.75 | 6 to 13 s |
| `coded`, 41 to 163 MB, `--scale 1` | 1.55 to 1.57 | 6 to 17 s |
| `multicast`, stored whole on every sharer, 41 to 163 MB | 1.19 to 1.24 | 5 to 10 s |

Signatures do not shrink with the scale, so scaled runs overstate them: for a warm-up, 0.08 GB per cell at scale 1, 1.5 GB at
scale 50 (with the later fill order) and 8 GB at scale 200.

Four cells of `unforecast`. The run without a warm-up predates the last two changes of the allocation.

| Served share (coded share) | Seed 31 | Seed 32 |
| --- | --- | --- |
| Commit 1d83bda | 70.3% (42.9%) | 70.9% (41.6%) |
| `coded`, no warm-up | 71.5% (47.9%) | 75.5% (56.3%) |
| `coded`, `warm_up_s = 1800` | 75.0% (57.7%) | 77.1% (61.6%) |
| `multicast`, `warm_up_s = 1800` | 68.7% | 70.3% |
| A sharer sends: mean; maximum | 140 MB; 231 MB | 123 MB; 210 MB |
| A storing phone receives: mean; maximum | 384 MB; 1.66 GB | 362 MB; 1.62 GB |
| Origin egress per cell before time 0 | 15 GB | 24 GB |

The goal of 7 points over commit 1d83bda is missed by 1 to 2 points. These seeds also checked the size exponent. In these runs,
highlights of up to 232 MB took at most 16 s on an idle bus. During the warm-up, one of 163 MB took 24 s and one of 375 MB 31 s, of
which its 1.5 copies need 17 s of the origin cap.

One cell of 1,000 real phones at scale 200, with low renditions and a warm-up of 840 s, on a host with a load average of 50 to 80
on 32 cores, before the last two changes of the allocation:

| | Served | Coded share | Played | Recorded pieces: unfinished sharers; others | Origin egress before time 0 |
| --- | --- | --- | --- | --- | --- |
| `simulate` | 67.5% | 50.9% | 99.5% | 11,270; 11,321 | 113 MB |
| `run` | 64.8% | 46.9% | 100% | 11,122; 11,238 | 104 MB |

A warm-up costs the simulator about 15 to 30 CPU seconds per cell, and about 100 at scale 1. A fifth of that was the check of each
fill grant's signature, which is now done once per grant.

## What went wrong

- A top-up changes the scale of every assignment slightly, so phones lacked single pieces of hundreds of clips. Those
  broadcasts used up the report interval, and delayed a highlight's record by up to 15 s. A fill that is 99% complete now counts as finished.
- The first form of that rule counted pieces that were about to be evicted, and stopped a warm-up at 77%. The second let partial
  fills grow outside the warm-up: one highlight of 41 MB cost 3.9 copies.
- One receiver needed 20 s for its last piece. The loss model steps per frame, so on an idle bus a burst of 8 frames lasts for 8
  passes. A stalled pass now repeats its pieces.
- Phones that refuse to store evicted pieces for highlights that they never received. Eviction now waits until the space is
  needed. Its gain was not measured alone.

## With the priced schedule

`unforecast`, one cell, seed 9111, `--warm-up-s 1800 --first-half-s 1800`, `tolerated_stall_s=0`. Bytes are converted to full scale.

| | `simulate` | `run` |
| --- | --- | --- |
| `coded` at scale 50: served; coded share | 83.2%; 70.4% | 83.7%; 70.9% |
| `multicast` at scale 100: served | 76.3% | 75.5% |
| Origin egress before time 0, `coded` | 16.5 GB | 16.7 GB |
| Copies for the highlights of 59, 105 and 274 MB, with signatures | 1.68; 1.61; 1.58 | 1.69; 1.62; 1.60 |
| A sharer sends: mean; maximum | 127 MB; 202 MB | |
| A storing phone receives: mean; maximum | 393 MB; 1.74 GB | |

The simulated highlights took 8 to 21 s. The host's load average was up to 700 on 32 cores during the real ones: one publication came 14 s
late, and origin traffic for the 274 MB highlight lasted 42 s. Two highlights that are published 4 s apart took 25 and 35 s in the simulator.

With low renditions (seed 9113, scale 100, load averages of 130 to 240), one real cell served 31.7% against 31.5% simulated at 400 Mbit/s, but
70.9% against 80.0% in the reference venue. At three times the demand it had 523 late requests. These runs need a quiet host.

## The resulting rules, at commit f87b6740

While the match is live, a phone gets its missing pieces over the radio: those of new clips first, then those of clips below their
rebuild minimum, most popular clips first. Other clips get only space that is free. Each piece is broadcast once for all phones that lack it, and repeated if lost
(protocol).

| Topic | Rule |
| --- | --- |
| Source | A sharer that has recorded the piece. Otherwise one sharer fetches it from the origin, at the lowest priority, in a grant that its link carries in 2 s. |
| Origin cost | A new clip has `n` of at most 1.5 `k`, so it costs a cell at most 1.5 copies. |
| Requests | Placement stops while the cell has an open request. It queues at most about 50 ms of frames. |
| Sending | Needs consent. A phone keeps half of its upload budget for requests. |
| Storing | Needs `set_fill_allowed` and quota. A phone buffers up to 8 clips' pieces until it has verified them. |
| No radio | A phone downloads from the origin, under the cap, if it has no link, its cell has no sharer, peering is off, or the match is closed. After losing its link, it first waits 10 s for the radio. It also uses the origin after 5 s in which it reaches only standbys, until it reaches its planner. In a cell without a radio, a new clip gets at most 300 s of the cap or of the channel. |

| Message, wrapped in `Fill` | Notes |
| --- | --- |
| phone: `Demand` | The versions of which it lacks pieces. On each change, and after 10 to 40 s without a poll. |
| planner: `Poll`; phone: `Missing` | The planner has each missing piece sent once, through a relay if no sharer holds it, and polls again. Without a usable radio, it sends `UseOrigin`. So does a standby, 4 s after another replica's claim; only a phone that still takes it for the planner obeys. |
| sharer: `Fetched` | Tells a new planner which pieces it still holds as a relay. |

The phone checks the pieces against a replica's `Proof`, a hash of their hashes, which the replica fetches once from an origin. It syncs them, and reports at most every 15 s, or 5 s for a new clip. On a mismatch, or without a proof in 3 s, it gets the signed hashes from an origin, and names the wrong pieces' senders in every later `Demand`. One such report excludes a sender from placement.
