# Measuring the phones' links

**Problem.** On the [model of a real crowd](crowd-model.md), unequal links took the served share from 76 to 46%, and made requests late. The planner granted any phone any amount,
chose relays by their slots, and booked the origin for pieces that no link carried. A slow phone's timeouts moved the cap lease hundreds of times.

## The measurement

An origin writes each response at once, so the time between its first and last byte is the link's, however long the fetch has queued. The client times reads below TLS, whose records
hide up to 16 kB. The rate is the median of five samples, [preferably timed ones](bugs/very-slow-link-receives-duplicates.md), and the round trip comes from the handshakes and a request's first report. Both reach the planner in `Status`, so they survive takeovers and moves.

Rejected without building: timing grants at the planner, which also measures the origin's queue and is lost at each takeover; and a probe of two pieces by every phone, which would cost
45,000 phones about 5 s of the reference cap.

## What each step gains

Served share of 4 cells, seed 1, with low renditions; late or unfinished requests in parentheses. Seeds differ by about a point. Only `crowd` has suspended apps.
The changes of leases and shedding for silent phones came between the second and the third row, so the third includes their gain, which is most of that of `crowd`.

| Step | Unlimited | Round trips | Rates | Both | 5% slow | `crowd` |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 75.7 | 51.3 | 66.5 (10) | 46.0 (8) | 70.7 (3) | 7.4 (8) |
| The phone measures, and its timeouts follow | | 72.8 | 65.9 (9) | 63.4 (8) | 68.7 (1) | |
| Windows, relays by link, admission by link | 76.7 | 70.5 | 73.3 | 69.2 | 70.1 | 62.3 |
| A distant requester's reports count as older | | 74.3 | | | 72.3 | 65.1 |
| No orders to senders above 300 ms | | 75.9 | | | 75.3 | 66.5 |
| The same above 150 ms instead | | 76.2 | | | 75.3 | 64.9 |
| Final: 250 ms above the cell's median | | | | 73.0 | | 65.7 |

The third row's parts were built together, and not measured apart. Pieces on a link count only partly against a class's window at the origin; that alone gained 0.3 to 1.5 points in four pairs of runs.

## Failures and wrong guesses

- **A distant sender costs more than a slow link.** Its frames arrive after their round has counted as lost. With 5% of such senders the coded share fell from 57 to 48%.
- **Counting on no unmeasured link** refused every request that exceeds a slow bus, and probes added to the origin's copies of an unplaced clip. An unmeasured link now counts as the cell's lowest decile, and is probed only if that is too slow.
  This is an inference, and leaves [a bug](bugs/unmeasured-link-without-radio.md).
- **Preferring measured relays** put all work on the first few. A saturated origin (workload 4391, 12 seeds) then served 33.6% instead of 36.0%. Larger first grants (32.5%), no exploration (33.4%) and evicting later (33.6%) did not help.
  Trying unmeasured relays first, until 16 are fast, gives 35.8%.
- **The remaining loss of `crowd` seemed to have no single cause**, which was [wrong](#the-loss-account). Seeds 1 and 2 serve 65.7 and 61.3%, against 70.7 and 67.1% on unlimited links, and 66.6 and 65.1% with only the rates unequal. They serve 66.0 and 61.0% if an unmeasured
  link counts as the median, 65.8 and 63.1% without the round trip's time reserve, and 65.3 and 61.6% if a phone fetches its own shortfall regardless of playback.

## On new seeds, before the loss account

One simulation each, of 20 cells. No request was late.

| Workload | Served | Played | Startup p99 below 100 ms |
| --- | --- | --- | --- |
| `crowd` on unlimited links | 66.6% | 100% | 0.5 s |
| The same with 5% slow links; the other phones | 65.3% | 99.9% | 0.5 s |
| `crowd` | 62.0% | 100% | 2.0 s |
| `reference`, against 87.9% for 0.4.0 | 87.8% | 87.8% | 0.4 s |

Unequal links thus cost 4.6 points against a target of 3, the slow links 1.3 against 1, and the startup misses its target of 1 s.

Of 150 seeds, `random` passes all and `random-links` 140. The other ten have a cell's outage, slowdown or opt-out, and late requests that `slow_link_count` does not cover. They were not examined further;
in earlier seeds, such requests had been accepted during the fault, or had links that were about as fast as their remainder needed.

Real processes, one run each, before [the fix for fast links](bugs/fast-link-never-measured.md): a cell of `crowd` with 1,000 phones, 100 clips and 188 requests, at scale 200 on four cores, served 63.8% against the simulator's 65.4%; 200 phones served 84.0% against 81.3%. Both kept every promise.

## The loss account

The remaining loss did have one large cause. Four cells of `crowd`, seed 1, served 65.3% against 71.0% on unlimited links. Slow and fast phones lost equally, but the most popular quartile fell from 99.5 to 89.1%.

| Loss | Evidence | Change | Gain by itself |
| --- | --- | --- | --- |
| Highlights were not placed by halftime | One of 168 MB was served 9 times instead of 34, with no cached byte. A pass waited for its slowest relay, which had 128 pieces | A relay's grant lasts 2 s of its link, and has 16 pieces before that is measured. The pacer allows for its senders' round trips | 65.3 to 67.8% |
| Relays carried sole requesters' shortfalls | 52,000 pieces, or 5% of the airtime, against none | On a loaded bus, relays wait for the link's measurement, and take no spare work that is due after 4.2 s | With the next row: 43,000 pieces, and 64.4 to 64.9% |
| First segments waited on unmeasured slow links | Startups of 2.6 to 7 s on links below 1.5 Mbit/s | Within 6 s, such a link counts as the cell's lowest percentile | Startup p99 from 1.41 to 1.02 s |
| At the start of a burst, rescues of last segments preempted first ones | In 20 cells, 80% of the slow starts were in the first 10 s, when a playback grant waited 0.7 s | The shortfall of two segments is deadline work, ahead of the pace | Starts above 1 s in the first 10 s of six cells: 14 to 7 of 328 |
| Probes had the players' priority | About 6% of the origin's pieces | They are spare work unless the request has a shortfall | 15 to 14 of those starts, which is noise |
| 8% of the sharers are too distant to send | 174 sharers against 189 | None | |

The second and third rows had an outage reserve of 0.22 cells, by a patch, because four cells without one book the whole origin and start slowly on any links (p99 3.5 s).

**Failures.**

- Keeping a sole requester's link saturated with rescues moved 9,000 pieces from spare to deadline work and saved few relayed ones: 64.0% against 64.9%, with a startup p99 of 1.54 s.
- Three startup segments instead of two gave the same 7 slow starts. Not charging them to the cell's pace gave 11.
- Startup grants without a window, and replacing each unmeasured relay after 1.6 s, collapsed an origin of 15 Mbit/s: the duplicates queued behind the originals, and one request took 36 s. A relay is now replaced only after a later grant has overtaken it.
- Startup grants of any size made two requests of `random` 241 late. Its clips last 8 s, so two segments are 40% of one, and they took the pace of earlier deadlines on an origin of 15 Mbit/s.
  They now need an origin with slack, and must fit 0.4 s of the cell's share, which is about 200 pieces in `crowd`.
- Placement's small grants made requests late in two stored workloads, whose clip is published 1 s before the burst on a small origin. Grants of 128 pieces did not. The probable cause is the keepalives of 30 waiting fetches instead of 4.
  A cell now opens only as many as its share of the origin serves in 2 s, about 64 in `crowd`. Both workloads pass; `crowd` was not measured again.

**Twenty cells**, one simulation each. Seed 11 was used to find the last three rows above; its first row precedes them. No request was late.

| Seed | Links | Served | On unlimited links | Startup p99 below 100 ms |
| --- | --- | --- | --- | --- |
| 11, earlier | `crowd` | 56.7% | 58.5% | 2.93 s |
| 11 | `crowd` | 56.7% | 58.3% | 1.53 s |
| 11 | 5% slow; the other phones | 57.2% | 58.3% | 0.47 s |
| 12, new | `crowd` | 60.2% | 64.5% | 1.44 s |

Unequal links thus cost 1.6 and 4.3 points against the target of 3; the loss of seed 12 was not analyzed. Its two runs played 99.6 and 99.8%. All rows precede the limit on startup work below.

The startup still misses 1 s. A third of the slow starts are in the first 5 s, when an idle bus lets every cell accept large originals that only the origin holds. Admission does not test their playback times against the origin.
Two cells of `reference`, seed 31, serve 85.7% against 85.6% before, with a startup p99 of 0.50 s against 0.39 s; that pair also spans unrelated changes.

## The second loss account

Four cells of `crowd` with low renditions, seed 41, 1,500 requests; one simulation each. Served shares within a point are noise.

| Code | Served | Played | Started within 1 s | Startup p99 below 100 ms |
| --- | --- | --- | --- | --- |
| Before | 71.1% | 100% | 85.1% | 3.76 s |
| Busy slow links, and probes of 3 pieces | 71.8% | 100% | 82.7% | 4.13 s |
| The sharer loss applies to running apps | 70.9% | 99.8% | 95.1% | 1.24 s |
| That, and a playback overflow goes to links that carry it by its due time | 71.8% | 100% | 95.5% | 1.01 s |
| That, and admission tolerates 15% of playback delay instead of 35% (not kept) | 70.9% | 99.3% | 94.3% | 1.48 s |

The last two rows each add to the third. Most slow starts were not first segments: the third and fourth missed their playback times on a loaded bus.

**A wrong guess.** Real replicas disconnect suspended phones, and the simulator does not, so only real planners reserved for a further loss of sharers. I expected that to explain much of the
gap between them. With that model the simulator served 71.6% instead of 71.8%, and started far more requests in time, because it refused the originals with the largest shortfalls. It is now the model of both.

**Where the other 28 points go**, in the fourth row:

| Refused by | Points | Mean size | Held by no sharer |
| --- | --- | --- | --- |
| The price of airtime | 20.1 | 1.9 times an accepted clip | 35% |
| The reserve for a sharer loss | 5.9 | 1.3 times | 49% |
| The reserve for moves | 2.1 | 1.9 times | 39% |

Both resources are full: the origin sends 93 to 96% of its cap, and the buses are busy for 88% of the time in which a request is open. The fans ask for 210 GB, and four buses carry 76 GB in 100 s.
So the limit is the coding gain. A transmission has 1.44 terms, because a cell has 130 to 220 running sharers where placement expects 700, and an XOR needs one that holds every term.
Clips below 100 MB are 90% served, and those above 200 MB 42%. The likely lever is a placement for the measured number of sharers, which was not tried. Seeds differ more than any change: 58 to 71% on unlimited links.
A run of 20 cells, which has an outage reserve, did not finish for lack of CPU time, so the 59% of 45 cells has no account of its own.

**On a new seed**, 52, with four cells and one simulation each, the startup's gain is smaller. No request was late. Startup is the p99 below 100 ms.

| Links and apps | Served at d54ec849 | Served | Played, before and after | Startup, before and after |
| --- | --- | --- | --- | --- |
| `crowd` | 57.5% | 59.5% | 93.7%, 99.8% | 9.5 s, 4.4 s |
| Unlimited | 62.8% | 63.9% | 99.9%, 99.9% | 2.0 s after |
| Unlimited, opted out instead of suspended | | 63.6% | 98.7% after | 6.0 s after |
| 5% slow; the other phones | 62.5% | 61.3% | 99.4%, 99.9% | 5.9 s, 1.4 s |

Suspension costs nothing, but unequal links cost 4.4 points against a target of 3, and slow phones 2.6 against 1. With unequal links, the reserve for a sharer loss refuses 14.5 points instead of 7.0, and
the price 22.5 instead of 26.5. Such a cell has 14 fewer sharers, because distant phones do not send, which is the probable cause. A timing of their orders that allows for the round trip would recover them.

## Stress sweeps

`random-links`, on new seeds each time. [The bug's file](bugs/slow-links-with-cell-fault.md) has the causes, of which the checker's explain most of the first step.

| Code | Seeds | Failed |
| --- | --- | --- |
| Before | 300 | 23 |
| The checker's corrections, and busy links | 200 | 3 |
| Slack order at the origin, and no last pieces on slow links | 250 | 5 |
| Distrust of the first measurements, and the radio's stall | 300 | 1, since fixed |
| The same with plays | 120 | 3 |

Those rows used a checker that excused too much. With the repaired one, 9 of 250 new seeds failed; after [further fixes](bugs/slow-links-with-cell-fault.md), 3 of 200 others do, and 24 more have late requests that their links excuse.
Half of the seeds of every `random` preset now draw links, which no sweep of the other presets has covered.

Then 8 of 700 further seeds failed, and were traced with the stored failures. They had [replaced relays](bugs/replaced-relays-overload-origin.md), [a link that served later segments](bugs/late-long-plays.md),
[an unnoticed outage](bugs/idle-cell-misses-its-outage.md), [a sole holder or an overloaded origin](bugs/slow-link-with-intact-radio.md), or [a link that was saturated throughout](bugs/slow-links-with-cell-fault.md).
The table has the 200 new seeds from 17003000, with a checker that no longer excuses a radio's loss from before the request. A seed takes about 3 s of CPU time.

| Code | Failed | Late taps, also excused ones | Served |
| --- | --- | --- | --- |
| Before | 4 | 163 | 52.5% |
| A replaced relay's pieces count | 3 | 165 | 52.6% |
| That, and a saturated link serves earlier deadlines first | 2 | 166 | 52.6% |

Such counts are within the noise, and the target of no failure is missed. The excused taps did not become fewer.

## Not done

- Fills and posters yield no measurement, and a fill pauses instead of following a rate.
- A window for each sender that its receivers' reports grow. They only [replace an unheard relay](bugs/relay-with-slow-radio.md).
- Admission does not add up the relays' links.
- A measurement before the first decision.
