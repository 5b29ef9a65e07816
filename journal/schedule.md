# One schedule per cell

## Problem

In release 0.2.0, a guard for each fault scenario and the playback controllers changed the same rounds and grants, and undid each
other. In `unforecast`, 71% of the requests started within 1 s and p99 was 5.8 s. At 3 times the demand, 26% started within 1 s.

## Roofline

| Reference venue | |
| --- | --- |
| Useful pieces per transmission, steady state | 2.3 (2.6 at the peak of `unforecast`) |
| The same in the first and the last 10 s, when few requests are open | 1.7 |
| The origin's share of the useful bytes | 7% |
| Idle bus | from 100.5 s, although the last deadlines allow about 106 s |
| Pieces sent beyond a request's need | none measurable |

The ends of the burst are the largest loss that a schedule could win. A target backlog that rises as arrivals fall attacks the last one
([price.md](price.md)), and gained nothing there. The bound for the open requests' cached fractions was not computed again.

## Design

`crates/xorcast-planner/src/schedule.rs` states it. One list in deadline order and one in playback order define three classes of work.
Rounds and the one grant issuer only execute them.

| Option | Result |
| --- | --- |
| Strict priority for deadlines over the whole time reserve | Startup p99 0.8 s |
| Playback may use 0.3 s of the reserve while the origin has slack | About 0.55 s on the same seeds. Chosen |
| Deadline work that starts earlier; a slower bus in the playback list; a larger window of spare grants | No gain; no gain; -0.2 points |
| The third segment ends at 16.5 s | -0.55 points |
| No pacing for the exposure to a sharer loss | No gain, and late requests |
| The outage reserve is the sum of the busiest cells' peaks | Unsafe: cells book concurrently, and the commit tests no peaks. A cell that raises its own peak now assumes that the others do |
| Costly requests leave a part of the outage reserve to cheap ones | It only blocked. Removing it gave 1.7 points |
| A reserve of 1.5 s for stalls, released when a stall is reported | Costs 1.0 point. Chosen; `tolerated_stall_s = 0` removes it |

## Late requests

The stored workloads are in `crates/xorcast-sim/tests/workloads/stress`.

| Workload | Cause | Fix |
| --- | --- | --- |
| `preempted-grants-*` | Preemptible grants used up the request's origin allowance | They leave what the deadline could need |
| `stuck-preemptible-grant` | A preempted grant stayed open, and its pieces were withheld from the bus | The bus gets them back when the grant is overdue |
| `mover-between-ledgers` | During a handover, no cell booked the mover's load | The old cell keeps it for 1.5 s |
| `radio-stall-*` | The estimated bus rate recovered slowly, and unbounded deadline grants blocked the origin | The rate is restored when an interruption ends; grants are issued at the booked rate |
| `exposure-to-sharer-loss` | Rounds favoured other requests, so the pieces that a sharer loss would leave to the origin exceeded their booking | A pace step in the playback list |
| `crowd-overflow` | The origin sends an overflow to each requester of a crowd separately | The allowed overflow falls with the requesters per clip |
| `overloaded-origin-*` | The bus drifted by a few percent. The origin, which was busy with pieces that no sharer holds, took the overflow too, while the bus kept its time reserve | With an overloaded origin, the bus first uses the time of two takeovers |
| `stuck-delivery-ratio` | After a stall, the cell's delivery ratio fell to 0.02. The bus was then not used, so no samples came, and the estimate was its own prior for 15 s | Below the ratio at which the bus is used, the prior is the long-term ratio |
| `two-stalls-*` | The phone and the radio each stalled, and shared one reserve | A venue without an outage reserve keeps a second one, on the bus only. Rounds regain what any stall has used |
| `result-after-partition-*` | An order's result arrived 20 s late, when a partition healed, and became the control delay. No round settled, so lost pieces counted as in flight until the deadline | Results of expired rounds are ignored |
| `false-outage-*` | A stalled radio, a bus with a long turnaround and a cell of one phone each counted as the tolerated outage, which released the reserve for the real one | Only a loss that outlasts a stall counts, measured against the bus's own healthy rate, in a cell that should have sharers |
| `admission-before-resumptions-*` | A partitioned replica's announcement arrived when the partition healed. It admitted a request before the cell's other requests had resumed | Activation tests again if a request has resumed since the admission |
| `relays-at-takeover-*` | Each takeover lost the pieces that phones had fetched and not yet broadcast, about 2 s of a saturated origin. One phone also held all of them, and opted out | Sharers report them to the new planner. Each grant goes to the relay that buffers the fewest pieces |
| `origin-restores-reserve-*` | A small origin restored the bus's reserve for a radio stall, and starved an uncached clip | Only an origin with slack does that |

The seeds of the last six rows are in the directories' names. Eight had been filed as "two stalls" or as untraced, from their events
alone. A trace of the late request in each round showed four other causes within minutes.

### The second stall reserve

| Option | Result |
| --- | --- |
| 1.5 s more for every request's delivery | A crowd for one partly cached clip fell from over 90% served to 51% |
| The same, but the origin may use that time | 77% |
| Also the bus may use it after another fault, and the price leaves it out | Over 90%. A saturated bus without an origin still loses 1 to 2 points. Chosen |
| A second reserve in every venue | Not needed: where the origin is booked for an outage, it makes up for a stalled radio |

Two methods found rare failures cheaply. One was a check with a deadline of 19.1 or 19.2 s. The other was each stored workload with a
dozen other values of `--set seed`. The second showed that `relays-at-takeover-700141` still failed with 3 of 12 seeds after its first
fix, because "least used" chose the same relay until it had transmitted. Two more causes followed from it, in
venues whose bus and small origin are both saturated:

| Cause | Fix | Late, by `--set seed` |
| --- | --- | --- |
| The overflow fell on an early relayed request, because later ones had more receivers. The origin then sent it to each requester, and stopped fetching the shared pieces | Plain deadline order while the origin is overloaded | `relays-at-takeover-700141`: 3 of 80 before, 1 of 100 after |
| Relays' pieces waited behind earlier deadlines, and a sharer loss in the last seconds took them. The pace step had only playback priority | If the origin could not send such a clip within 1 s, admission books its even pace before all earlier deadlines, and rounds send that first | `overloaded-origin-1` and `origin-restores-reserve-1000834`: 7 of 160 before, 0 after |

Wrong guess for `overloaded-origin-*`: that rounds gave away the airtime of pieces that relays had yet to fetch. Keeping it free
([schedule-unfetched.patch](schedule-unfetched.patch) has the obligation's part) fixed none of them, and made two slightly worse.

## The `random` scheme

The first pace step for a sharer loss applied always. `random` has no erasure code, so a loss exposes a part of nearly every request,
and in three cells it fell from 85.2% to 79.7%, with a startup p99 of 4.5 s. Wrong guess: the fixed priority exponent of the
allocation. The step now applies only while the origin could not make up for the loss. That gives 84.3% and 0.46 s, and changes `coded`
by less than 0.1 points in 20 cells.

## Startup

In `unforecast`, p99 was 0.64 s. Most of the slow starts were tail clips whose only holder of a few pieces had opted out. The planner's
copy of the supply may lag by 2 s, so the schedule left those pieces to a bus that could not send them. A round that finds no sender now
refreshes the supply: 0.47 to 0.50 s in 20 cells.

## Remaining failures

| Seeds from | Code | Seeds | Late inside the envelope |
| --- | --- | --- | --- |
| 600000 | Before `overloaded-origin-*` was fixed | about 19,000 | 8 |
| 700000 | Before `stuck-delivery-ratio` was fixed | 20,160 | 8 |
| 800000 | After both | 19,992 | 8 |
| 1000000 | After the six rows from `two-stalls-*`, but the last | about 18,700 | 1 |
| 2000000 | After all, with the present search and allocation | 20,160 | 2 |

The two are `random-crowds` 2000721 (3 requests, by up to 1.85 s) and `random-mixed` 2002614 (1 request, by 0.02 s). Neither is traced
or stored yet. Every earlier failure is a stored workload, which the tests run with its own seed only.

### Sweeps for 0.4.0

Both seeds above are traced and stored (bugs/movers-of-a-crowd.md, bugs/stall-at-takeover.md). Each sweep has equal parts of the six presets.

| Seeds from | Code | Seeds | Late |
| --- | --- | --- | --- |
| 3000000 | The changes of 0be2b76, which had a margin for small cells | 3,833 | 1: `random-pauses` 3000246 (bugs/former-planner-postpones.md) |
| 3001000 | 50809e4, with that margin removed, before the attempts of bugs/overflow-starves-uncached-clip.md | 1,128 | 0 |
| `relays-at-takeover-700141`, `--set seed` 1 to 100 | 12fed56, before these fixes | 100 | 0 |
| The 56 stored workloads, 8 further seeds each | A draft of 0be2b76 | about 440 | 2 (bugs/lying-sole-holder.md, bugs/second-postponement.md) |

At the earlier rate of 1 in 10,000, sweeps of this size would find nothing, so they show no improvement. [cost-of-fixes.md](cost-of-fixes.md#stress-sweep) has a sweep of 12,000 seeds with 90d7106.

## The resulting rules, at commit f87b6740

| Part | What it does |
| --- | --- |
| Search | For a new request, enumerates the groups of up to 6 requests that one transmission could serve; fewer when short of CPU, or beyond 30,000 groups |
| Weights | Usual airtime cost times urgency. A round repeatedly takes the group or plain multicast with the highest total. |
| Pacing | Spreads each segment until it is due, because a longer stay meets more partners. Below 4 s of backlog, only segments that can expect partners are held to that pace |
| Senders | A phone that already has an order in the round, or else the least used of three holders; none whose round trip exceeds the cell's median by 250 ms |
| Stalls | While the origin is overloaded, a segment that a phone with an overdue report would miss is served last |
| Measurement | Receivers report deficits and stalls. Three orders per round report when they left the radio, which reveals a slower bus, an outage or crashed senders. A holder of a completed clip that most of its requesters do not hear counts as crashed. A relay is replaced when its receivers' piece sets lack 32 of its transmissions in a row. |
| Grants | Small portions, so a bus that recovers takes its work back. A phone's open grants last about a second at its measured rate, and are 8 pieces before that. The fastest relays fetch what no sharer holds, unless a sole requester's link carries it, broadcast it, and report it to a new planner. For 30 s after a deadline grant that delivers no piece, a phone relays only what no other can. While the buffers are full, deadline work waits, and requesters with sufficient links fetch preemptible work themselves. The shortfall of the first two segments is granted as deadline work, ahead of its pace. A link that limits its request has two grants open, which outlast a takeover, and which the origin serves in the order of their slack. |

The planner never exceeds `bus_mbit_s`. A cell has at most 2,048 open requests. A phone has at most 64, and offers as many completed clips, each set within the bytes of 8.5 typical clips.
