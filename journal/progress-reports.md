# Fewer progress reports and acknowledgments

## Problem

With 100,000 phones, reports, acknowledgments, grants and their results were 96 of a request's 280 messages, all on TCP. The goal was 36, at no cost in served share, startup or takeover time.
**They are now 39 on real processes, from 85 in the same benchmark. About 0.8 points fewer requests of `crowd` start within a second, and the cause of that was not found.**

A trace of a simulated `crowd` gave these reports per request, each with its acknowledgment:

| Periodic, 500 ms | Urgent, 50 ms | Periodic, 200 ms | Completed segment | Ended grant | First |
| --- | --- | --- | --- | --- | --- |
| 18 | 10 | 9 | 6 | 6 | 1 |

A quarter showed no change. The first, the segments and the grants are news to the planner, so the floor is 13 reports and 8 grants. A late acknowledgment also shortened the interval to 200 ms, which fed an overload.

## Design

Each acknowledgment names an `ack_interval` of 30 ms per request of the cell, up to 3 s. It is 0 below 16 requests, where nothing changes. So a cell's phones ask about 33 times a second, as 16 requests did before.
A replica of 0.5.0 names no interval, and a phone of 0.5.0 ignores it, so neither needs a capability.

| Rule | Why |
| --- | --- |
| A report announces the next one: within a fifth of the time to the final fetch, from 0.5 to 1.5 s | The planner's limits on silence count from there |
| It comes earlier when a segment has received twice what it still lacks | The planner's estimate of the losses then decides when the segment ends |
| An urgent report without a change waits for 200 ms | |
| The timer expires as before, often without a report | Its delay measures stalls, which are reported at once |
| The phone also asks after 1 s without a useful frame, or 200 ms for a waiting player | A planner orders nothing while it hears no phone |
| That time counts toward the phone's own fetches, but not toward `PlannerUnresponsive` | The fallback is no later, and a slow planner is reported no sooner |
| A grant's result travels in the report that followed it anyway | |
| The phone adds its pieces each second by itself, and `SetProgressPace(Relaxed)` goes only to phones without intervals | Both needed a message of the planner |
| The interval is 0 while an eighth of the requests have stalled for 0.5 s | Only a missing report shows a stall |

## Results

Development builds, at `--scale 200`, on a saturated machine. The crowd is `--preset crowd --suspended-share 0.65 --min-suspension-share 1 --low-rendition-ratio 0.125`.

`xorcast-bench --cells 4 --seed 9201`, one run each, against the same replica. Other changes of the phones lie between the two builds.

| Per request | Reports | Acknowledgments | Grants | Results | Pace | Served; played | Startup p50; p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Earlier phones | 36.5 | 36.5 | 6.1 | 6.0 | 1.0 | 52.2; 99.6% | 0.23; 1.80 s |
| These phones | 23.5 | 8.0 | 6.4 | 1.2 | 0.1 | 51.5; 98.3% | 0.24; 2.16 s |

Neither had a late request, and nor had these phones with a replica of 0.5.0. **The replica's CPU time did not fall**: 0.104 and 0.106 cores per cell, which single runs on that machine cannot tell apart.

The simulator counts the whole burst, whose tail has few requests per cell, and the grants of fills. Each seed has two cells. The errors are standard errors of the paired differences.

| Seeds | Messages | Served, points | Started within 1 s, points | Startup p50, ms; p99, s |
| --- | --- | --- | --- | --- |
| `crowd`, 101 to 132, first half of 5 s | 114.6 to 53.8 | +0.17 ± 0.14 | **-0.70 ± 0.29** | +6 ± 2; +0.20 ± 0.15 |
| `crowd`, 10101 to 10120, first half of 90 s | 118.1 to 56.1 | +0.05 ± 0.24 | **-1.31 ± 0.59** | +4 ± 5; +0.41 ± 0.23 |
| `reference`, 20001 to 20016 | 87.4 to 38.6 | +0.05 ± 0.08 | +0.06 ± 0.09 | 0; +0.03 ± 0.04 |
| `crowd`, 201 to 206, `--planner-cores 0.075` | 100.1 to 58.1 | +6.0 ± 1.4 | +9.4 ± 3.5 | -258 ± 96; +0.3 ± 0.3 |

None broke a promise, except for one violation in the last row before the change. There, `PlannerUnresponsive` also fell from 2.4 to 1.1 per request.
Of 60 seeds each from 77000000, `random`, `random-pauses`, `random-links` and `random-crowds` failed 2, 0, 6 and 3 before, and 2, 0, 5 and 3 after, all among the same seeds.
After a crash, a pause or an outbound partition of the leader, the bus idled for the same 0.22 to 0.3 s in three of four seeds. In the fourth, a gap at the end of the burst is longer than that, and grew by up to 1.3 s.

## Variants

Seeds 101 to 132, against no omissions. I had guessed that the later starts come from the urgent reports, and then from the long intervals. No variant removes them, and `reference`, which has no slow links, lacks them.

| Variant | Messages | Started within 1 s |
| --- | --- | --- |
| As built | 53.8 | -0.70 ± 0.29 |
| All urgent reports, and 200 ms before them | 58.9 | -0.69 ± 0.37 |
| 500 ms from 3.5 s before a segment is needed, and while its supply is short | 58.3 | -0.92 ± 0.44 |
| At most 500 ms | 64.0 | -1.11 ± 0.35 |
| Piece sets from 1.2 s on, at that interval | 53.6 | -0.75 ± 0.32 |
| Every report acknowledged | 69.3 | -0.51 ± 0.21 |

Seeds 1 to 16, where the first commit had 54.3 messages:

| Variant | Messages | Verdict |
| --- | --- | --- |
| Intervals of up to 2.5 s, and half of the urgent reports | 45.2 | It exceeds the 2 s after which a fetch counts as stalled |
| 20 acknowledgments a second, and fewer reports before a segment is needed | 50.6 | The first part delays a takeover further, and made one marginal play of seed 16000197 late |
| Grants below 4 or 8 pieces wait while over 3.2 s remain | 53.0 | One grant fewer. Its cost could not be measured to 0.1 points |
| Datagrams for reports without an acknowledgment | Not built | They would save about 12 packets per request. They can overtake a grant's result, and one loss makes a request silent for a second |

## Costs

- A planner that is cut from all phones, but not from its peers, is first reported up to 30 ms later, by arithmetic. A single phone that it does not hear asks up to 3 s later while useful frames still arrive.
- The bus serves a phone that stalls without notice for up to 1 s longer. `two-stalls-801287` served 41.8% before, 41.4% after, and about 0.2 points more with the rule for stalls. Its own seed varies by 2 points, around its test's limit of 40%.
- The change exposed [grants that block a small origin](bugs/unmeasured-links-block-origin.md).

## What stands in the way

Of the 24 reports, 13 are news, and most others are urgent. Over half of the grants are spare work of 3 to 8 pieces, limited by a link's window, and many of those expire at the origin.
Fewer need a model of the origin's spare capacity in the planner.
