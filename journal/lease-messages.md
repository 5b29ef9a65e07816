# Fewer messages for leases and probes

**Problem.** With 100,000 real phones, a replica with 20 cells handled 74 of these messages per request: 3,255 renewals a second, 639 lease requests, 1,655 `Status` messages, and 1,945 echoes with their replies. The goal was 18.

**Floor.** A crowd's cell has about 315 running sharers and 6.3 requests a second. One renewal in 4.5 s is 11 messages per request, and the `Status` of each connection, opt-out, offer and link rate is 5 more.
A standby needs one message in 20 s from each sharer to find suspended apps, which is 2.5. So 18 is below the floor of these mechanisms, before any echo.

## Leases

Simulated `crowd` with 65% of the apps suspended, 2 cells, seed 7101, messages per request in the first 45 s. *Wasted* is the share of the ordered transmissions that went to a suspended phone.
One run's served share varies by about a point with any change, so that is the better measure of loss.

| Checks a second | Margin | Early window | Renewals | Requests | Wasted |
| --- | --- | --- | --- | --- | --- |
| 200, as in 0.5.0 | 0.9 s | 1.5 s | 26.1 | 4.4 | 0.73% |
| None | 0.9 s | 1.5 s | 18.6 | 5.1 | 0.86% |
| None | 0.4 s | 2 s | 18.6 | 4.5 | 0.88% |
| None | 0.4 s | 1.5 s | 16.7 | 5.7 | 0.91% |
| **None** | **0.4 s** | **1 s** | 14.6 | 5.1 | 0.96% |
| After 8 orders to one sender | 0.4 s | 1.5 s | 18.8 | 4.1 | 0.82% |

- **The margin had room for a retry**, but a sender gets no order from 100 ms after its answer is due. It still grows with the replica's own delay.
- **Cells of up to 100 sharers keep the old pace**, and those from 250 on have the new one. [The checks](silent-phones.md) gained 0.3 points with 130 sharers, and small cells are no part of a replica's load.
- **The pause of orders needed ten overdue requests**, which take 130 ms at the new rate instead of 50. Their delay now counts from at most 50 ms after the first, so the pause starts at 191 instead of 186 ms.
  Leases that start together are spread over 3.5 s, or the first 1.6 s of a burst would have no request at all.
- **Distant senders caused probes of all sharers.** Their results come 150 ms after the others', which counted as silence. Leaving them out of that count cut the retries from 2.2 to 0.2 per request.
  My first version also let them keep their lease. That served about 0.7 points less in six runs, so a late result still excludes its sender for a round trip.

Both builds on 14 new seeds of 4 cells (7221 to 7226, 7231 to 7238), with [the rarer probes](connection-liveness.md). No run violated a promise.

| Mean | Before | After |
| --- | --- | --- |
| Renewals; requests | 26.4; 5.3 | 14.2; 4.1 |
| Wasted | 0.69% | 1.05% |
| Served | 62.9% | 63.1% |

The differences of the served share range from -2.1 to +2.1 points, and their mean has a standard error of 0.3. The added waste suggests a true cost of 0.1 to 0.2 points, which these runs cannot resolve.
Two `reference` venues of 4 cells served 83.9 and 85.3% before, and 83.9 and 85.5% after, with 67 and 59 lease messages per request.

**That estimate was too low.** In the whole `crowd`, with 40 cells and more suspended apps, seeds 48103 and 48104 served 66.0 and 59.4% with this pace, and 66.5 and 60.2% without it. Half a point more started within 1 s, too.
So a planner now uses it only while its search effort is reduced. The figures below predate that; [the large runs](time-account.md#results-on-replicas-of-4-cores) have both rules.

## On real connections

Messages per request in the replica's benchmark, one run each. The first row has 20 cells and another seed; the others have 4 cells, seed 7201, and development builds of this release. The checker passed in all.

| Phones; servers | Renewals | Lease requests | `Status` | Echoes and replies | With `EndLease` and `Probe` |
| --- | --- | --- | --- | --- | --- |
| Before; before | 26.9 | 5.9 | 13.5 | 28.0 | 74.6 |
| Rarer probes, with a standby's echo each minute; 0.5.0 | 25.6 | 5.6 | 9.1 | 7.0 | 47.6 |
| The same; rarer renewals | 13.3 | 4.3 | 9.0 | 7.1 | 34.1 |
| **Rarer probes, with a standby's echo each period; rarer renewals** | 13.5 | 4.5 | 9.4 | 11.1 | **38.9** |

The goal is missed by a factor of two. The third row was given up because it found a dead standby later.

The simulator now counts echoes and periodic statuses with the phone's own rules, but does not deliver them. Its phones connect to every replica, and no replica disconnects them.

## Not built

| Option | Gain by arithmetic | Why not |
| --- | --- | --- |
| The phone renews on its own timer, with its estimate of the planner's time | 7 per request | A lease would depend on the rate of the phone's clock. Today no clock can extend it |
| An order's result renews the lease | Up to 4 | The pause of orders needs about 70 timed requests a second anyway, and a result's delay is the bus's |
| An order is its own lease request | 4, and all renewals of unused sharers | A phone could get an order any time after a lost opt-out, instead of for 5 s |
| Lease only the sharers that are used | Up to 8 | Admission counts on every sharer's pieces, and only a renewal shows that an app runs |
| Offers go only to the planner | 0.4 | A standby's `Status` also postpones its next periodic one |

**In the way now:** each sharer's renewal within 5 s. A sharer without an order in the last second of its lease costs two messages, so fewer senders per round raise the requests.
