# Measuring the phones' links

**Problem.** On the [model of a real crowd](crowd-model.md), unequal links took the served share from 76 to 46%, and made requests late. The planner granted any phone any amount,
chose relays by their slots, and booked the origin for pieces that no link carried. A slow phone's timeouts moved the cap lease hundreds of times.

## The measurement

An origin writes each response at once, so the time between its first and last byte is the link's, however long the fetch has queued. The client times reads below TLS, whose records
hide up to 16 kB. The rate is the median of five samples, and the round trip comes from the handshakes and a request's first report. Both reach the planner in `Status`, so they survive takeovers and moves.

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
- **The remaining loss of `crowd` has no single cause.** Seeds 1 and 2 serve 65.7 and 61.3%, against 70.7 and 67.1% on unlimited links, and 66.6 and 65.1% with only the rates unequal. They serve 66.0 and 61.0% if an unmeasured
  link counts as the median, 65.8 and 63.1% without the round trip's time reserve, and 65.3 and 61.6% if a phone fetches its own shortfall regardless of playback.

## On new seeds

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

## Not done

- One owner of the downlink for fetches, posters and fills. Fills and posters yield no measurement.
- A window for each sender that its receivers' reports grow.
- Admission does not add up the relays' links, and the final fetch ignores the rate.
