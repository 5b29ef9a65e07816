# One admission model

## Problem

The model of [admission.md](admission.md) had a reserve for each past failure. It ignored a crowd that walks (420 late in the
reference venue), and could not take several due times per request.

## Design

The envelope is a list of scenarios. `compute_schedule` maps demands and a scenario to the work of the bus and of the origin,
`check_feasibility` tests that against the cap, and Raft's apply only adds and compares integers.

| | Version 0.1.0 | Now |
| --- | --- | --- |
| Lines without tests: the admission crate, and the planner's admission, guard and flow | 781 | 1,520 |
| Named constants in them | 27 | 34 |
| Constants that size the origin's reserves | 11: efficiency, minimum time, outage factor, two outage limits, utilization, survivor share, movers per cell, deviations, overflow, borrowing | 3: headroom, relay margin, receiver loss |
| Reference venue, served | 87.4% | 88.1% |
| `realistic` | 71.8% | 71.6% |
| `unplaced` | 98.6% | 97.6% |
| 3 times the demand | 47.4% | 39.7% |
| 160 requests for a partly cached clip within 0.5, 2 and 10 s | 19, 16, 51% | 100, 100, 66% |

The code did not shrink. The second column also holds the demands per segment (moved from `cell.rs`), found XORs, playback times
and [pricing](pricing.md), which has 11 of the constants.

## Attempts

| Attempt | Result |
| --- | --- |
| Movers need plain multicast | Popular clips were refused: `uneven` 72%, 3 times the demand 36%. Movers pay the XOR price |
| The XOR price at any moving share | 60 late with a share of 0.6. The price rises to 1 with the square of the share |
| A failed cell frees the outage reserve at once | Late requests, because the measurements lag. It books its whole load |
| Relayed grants always due earlier | They starved direct grants |
| Headroom 0.85; 0.75 | 10 and 4 of 4,600 seeds late. 0.8 was chosen, and costs 0.1 points |
| No margin for failed relays | `random-crowds` 50213: 114 late. With 0.1 to 0.3, none. 0.12 was chosen |
| One allowance for a request's own and its relays' grants | Relays in a failing cell used it up, and the request got nothing for 14 s. They are separate |
| Replace a crowd's losses only below one cached copy | Just above one copy, 10 to 52% were served. The limit is 1.3 copies |
| Full credit for found XORs with a reduced search | One late request in the mock. The credit falls to half with the effort |
| A default moving share of 0.05, because 40 cells served less than 16 | A wrong guess: the served share did not change |

## The price of the outage reserve

Venues of fewer than 20 cells tolerate no outage, and all tuning used them. The full venue tolerates two, and serves less under
overload: 39.7% at 3 times the demand, and 46.1% with `tolerated_cell_outages = 0`. Startup p99 is 5.9 s instead of 0.5 s. `realistic`
and `unforecast` probably lose to the same cause. Two attempts gained nothing, and were removed:

| Attempt | 3 times the demand | `realistic` (71.7%) |
| --- | --- | --- |
| Reserve the sum of the two highest peaks, without the price's share | 39.1% | 71.7% |
| The guard lets every cell rise to the highest peak | 39.1% | |

A refusal for an outage does not raise the price's reserve, although it is a sign of overload. That was not tried.

## Stored seeds

Of the four seeds in [admission.md](admission.md#remaining-failures), only 20886 could be generated again. It passes, as do three
new seeds that version 0.1.0 fails; all four are stored tests.

## Remaining failures

Version 0.1.0 fails 3 of 9,000 seeds of these families, so the rate in small venues has not improved.

| Case | Failure | Cause |
| --- | --- | --- |
| `random-crowds` 70047, 70087, 70509; `random-mixed` 70939 (of 3,900 seeds) | 1 to 19 late, by up to 6 s | Not traced. In earlier traces a crowd's relayed clip shared a small origin with unbooked rescues |
| `random-mixed` 51654, 60377, 60961; `random-crowds` 60410 (seeds of the tuning) | 1 to 24 late | Not traced |
| `random-combinations` 60120 | 6 late, by up to 14 s | 30% loss, and 1 of 9 sharers remains, which exceeds the tolerated loss |
| `random-crowds` 70815 | One order to a phone that had opted out 6 s earlier | It came 0.04 s after a replica's partition of 28 s ended. Probably a delayed consent started a new lease. Leases would have to count from the phone's send time |
| `mass-move@0` or `@10` with `--arrivals front-loaded` | 165 and 353 late | Not traced. A moving share of 0.2 leaves 264 of the 353 |

## The resulting rules, at commit f87b6740

The origin sends a phone only what 80% of its measured **link** carries, and relays fetch the rest. A request that needs more gets the low rendition or a refusal. The bus and the links must also suffice after a stall of the radio. A link counts as the cell's lowest decile until its first fetch has measured it, and as less while the cell has under ten measurements. It need not survive the loss of the radio: a phone whose link cannot carry the remainder is then late, as is one whose link slows after the acceptance. An original needs about 80 Mbit/s. A request must also fit its Wi-Fi channel.

Each admission's Raft commit books its cell's work in every scenario, so concurrent cells and takeovers cannot spend capacity twice. A new planner keeps its predecessor's load reserved until a stalled phone has had time to resume. The request of a silent phone stays booked for 30 s, by a commit that a successor reads; from 6 s on, it may use the remaining 20% of the cap. Cells also report changes of their load twice a second. While a fault holds a scenario above its limit, the venue accepts only requests that add nothing to it, such as a cache hit.

All cells share the outage reserve, so a request that needs the origin without any fault must leave the reserve that the last 15 s of requests have asked for, up to 60% of the cap.
Without a radio, originals that have a low rendition book at most 40% of the cap, so that players get their first segments in time. If the low renditions alone would fill the network, that falls to 8%.
