# Admission and the origin budget

This is the model of version 0.1.0. [admission-model.md](admission-model.md) replaced it.

## Problem

An accepted request must finish under any fault of the envelope, but the origin carries only 5% of the demand, and forty planners on different replicas share it.

## Crediting XORs

The invariant counts plain multicast only. To see what a tighter bound could gain at most, `Tuning::xor_credit` pretends that the bus is faster, which is unsafe. Simulated, 8 cells, seed 1:

| Credit, reserved share | Reference | Realistic mix |
| --- | --- | --- |
| 1, 0.3 | 87.9% | 73.6% |
| 1.3, 0.45 | 88.8% | 75.5% |
| 1.6, 0.55 | 89.3% | |

A safe rule may credit only XORs among accepted requests whose senders survive the loss of two thirds of the sharers. Most scarce XORs have one possible sender, so it would get a fraction of these 1.4 points, and the guard would have to schedule those XORs. Not built.

A first attempt credited admission but not the guard. It *lost* 1.2 points at a credit of 1.5, because the guard then forced plain transmissions.

## Dividing the origin

| Option | Result |
| --- | --- |
| A fixed share per cell | Built first. After the outage reserve a cell had 86 Mbit/s, so an unplaced clip above 178 MB could never be accepted, even with an idle origin |
| Time-sliced credit per planner | Not built: credit must follow cells through takeovers |
| One pool in the replicated state, booked in the admission's own commit | Chosen. It is one timestamp, and costs no further commit |

Spare grants need no budget. Each loaded cell keeps 0.4 s of its share outstanding, and the origin serves rescue first, so idle capacity flows to the cells that ask.

The pool also takes the excess of a request that overflows the bus. At 100 Mbit/s this gained 1.1 points (13.0% against 11.9%, before the allocation optimizer). On the realistic mix it lost 0.5 points, because it spent the origin on popular clips; it now applies only below 80% occupancy.

The reserve for a sharer loss was also an equal share per cell at first. The independent check showed its cost: an unplaced 600 MB clip was never accepted (16 of 730 requests served), and empty cells wasted their shares. Each admission now replaces its cell's reserved share in the replicated state, and that workload serves 89%. A surcharge of 3% per requester of a relayed clip, added as slack, refused most of a rush for a new highlight (22% served, now 100%) and was removed.

A wrong guess followed: that these reservations make the first pool redundant when there is no outage reserve. With `--scheme origin`, 198 requests were late. The origin serves in deadline order, so a waiting cell's need rises while others release their shares. The first pool is now always booked.

## Moving phones

A cell cannot refuse a handover, so it subtracts the measured net inflow from its bus rate. Reserving none of it gained 0.9 points on the realistic mix and 4.1 when 20% move within 30 s, with no late request in those runs, but it doubled the rescue traffic in the second case (166,000 against 88,000 pieces). That traffic uses the outage reserve, so the full reserve stays.

## What failed

- **A partitioned planner** saw no sharers and granted every deficit. TCP delivered the grants after the partition, and they blocked the origin for minutes. A requester that has not reported for 1 s now gets nothing, and phones ignore grants of a former planner.
- **Relayed grants of 256 pieces** took 5 to 10 s in a small venue, and could be broadcast only then. Requesters fetched a copy each instead (2.9 copies, 4 late). A relayed grant now lasts 0.15 s of the cell's share.
- **One requester fetching for another.** The grant carried the other's later deadline, yet counted as the fetcher's own supply. The fetcher waited 9 s for its last 13 pieces and was 2.1 s late. A phone now fetches only for its own request, or as a relay with no request.
- **A 3 s relay timeout** fetched 256 pieces twice behind a slow origin. It is now half of the requester's remaining time.

## Measuring the bus

An acknowledgment per order would double the control messages. Receivers' reports alone cannot separate a slow bus from crashed senders, and one lying receiver could steer them. So three orders per round report when they left the radio. The first estimator raised its rate quadratically with time and measured 74% on a bus at 50%. It now creeps up by 2% a second, and rises fast only when samples arrive early.

## Two errors that the independent check found

- **Requesters of one clip do not always share transmissions.** When phones hold most of a clip that has no surplus pieces, each lacks different ones, and the cost is the union of their needs. Charging the maximum made 55 requests late with no fault. The schedule now limits sharing to the pieces that earlier requesters lack too.
- **A top-up evicted a clip from under an accepted request.** A republication during the burst took its space from another clip, whose requester was then 3 s late. New allocations now wait for the end of a burst, and the replicated state rejects one that shrinks a clip with an open request. The first guess, that the planner had missed the last few opt-outs, was wrong; that gap existed too, and any change of the sharers now counts within 2 s.

## Late requests in small venues

The independent check left several workloads with late requests, all with a small origin. To find their causes we simulated four families of seeded small venues, each within or near the envelope. They are overloaded on purpose.

| Family | Contents |
| --- | --- |
| Combinations | The independent check's: 1 to 4 cells of 0 to 200 phones, loss up to 30%, up to 20% of requesters moving at once |
| Unplaced | `--preset random --republish-count 8 --unplaced-share 0.3 --max-clip-mb 60 --malicious-share 0.02` |
| Mixed | Churn, 10% moving, lying and lossy phones, cancels, new clips |
| Crowds | Like Mixed, with up to 90% of the phones requesting one new clip within 0.2 to 15 s |

At cbd2ab5, 10 of 2,000 Combinations failed, 4 of 400 Unplaced and 45 of 1,000 Crowds. Our guess for Unplaced had been that admission reserves nothing for a liar's copy. That was the smaller of its two causes.

### Causes

Each row was found in a trace of the planner's state. Rows 1 to 6 were changed together, and were not measured apart. The workloads named here are in `crates/xorcast-sim/tests/workloads`.

| | Cause | Example | Change |
| --- | --- | --- | --- |
| 1 | A booking held only what its request added. Of two concurrent requests for one unplaced clip, the second added nothing, and was accepted although the pool refused the first | Unplaced 4179: 144% of the cap admitted | A booking holds the cell's total, and only committed requests count as already paid for |
| 2 | The pool knew nothing of work from faults and moves, and a waiting cell's share stayed at its old value | Unplaced 4130 | Cells report their load twice a second when it has changed. This replaced the pool's timestamp |
| 3 | Symbol hashes queued behind earlier deadlines, so a lying relay was found after 9 s | Unplaced 4296 | The origin serves hashes first |
| 4 | Nothing was reserved for a move to an empty cell | `move-to-empty-cell` | The handover reserve, below |
| 5 | The supply after a sharer loss was its mean, although a few phones held most pieces | `unequal-caches` | Two standard deviations less; 0 for equal caches |
| 6 | With several stripes, a piece that mostly arrives is not repeated, so it yields less than one piece | `partial-pieces` | The supply is scaled by that yield |
| 7 | Dozens of requesters with large caches lack different pieces, and one transmission serves only some. Lossy receivers, our first guess, were not the cause | `crowd-with-large-caches`: 102 late | Only pieces that all lack count as fully shared. Cost: 0.1 points in 8 reference cells, but 33.5% to 18.7% when 600 requests arrive in one instant |
| 8 | A relay's grant had the request's deadline, so the origin could send it too late for the bus. Every requester then fetched a copy | `relayed-clip-fills-bus`: 54 late | Relayed grants are due earlier by their airtime, and run beside a requester's own grants |
| 9 | With all relay buffers full, each requester fetched a copy | `full-relay-buffers`, `clip-exceeds-relay-buffers` | A later requester fetches, or a buffer is reused. The first version reused buffers that the clip's *earliest* request no longer needed, and made `late-requester-of-relayed-clip` late |
| 10 | Exactly k pieces were relayed, and each receiver's losses were repeated separately | Crowds | With 4 or more requesters, new pieces replace losses. The first version stopped at 1.25k pieces, which failed above 22% loss. The second also replaced the losses of cached clips, which nothing had booked (`malicious-senders-of-cached-clip`) |
| 11 | A request's first report counted frames of earlier rounds, so a cell at 30% loss measured 17% during a burst | `crowd-on-lossy-bus` | That sample is ignored, the estimate rises at most 0.03 above its long-term value, and a crowd is charged for its slowest receiver. A limit of 0.01 cost 0.1 points more on Unplaced |
| 12 | The outage limit omitted pieces in flight, which on a fast bus are whole clips | `outage-of-fast-bus` | They count |
| 13 | A phone at a cell's edge exceeded the limit of 8 takeovers | `repeated-handovers` | A returning phone continues its allowances and is not counted. Counting it as inflow only once raised that workload from 43% to 53% |
| 14 | Keepalives discarded the credit of a piece that took longer than their interval, so a very slow origin sent no piece for 600 s | `slow-origin` | The limiter's burst is at least one piece |

The reference venue's served share did not change. The baselines share the rule, and lost up to 0.6 points; we did not isolate which change costs them that.

### The handover reserve

No finite origin covers arbitrary moves: all requesters could enter empty cells, which only `tolerated_sharer_loss = 1` survives. So moves need a limit, like faults.

| Option | Result |
| --- | --- |
| Reserve for 20% moving to random cells | No failure from sparse cells in 2,000 Combinations. Two full cells and an empty one: 88.9% instead of 92.0% |
| **10%, at most 8 per sparse cell** | No such failure either; 92.0% there. A crowd for a new clip beside four empty cells: 36% instead of 77% with 5 late. Ten venues at the reference rates, with empty cells and crowds moving: within 0.6 points |
| The same sum for moves into full cells | It counted each of a crowd as a separate copy: 67% instead of 99.8% for a new clip. Removed |
| **Room for the largest single request** to move or become lossy | About 0.6 points on Unplaced. It refuses only requests that need the origin, so that a venue without an origin still serves |

The price is highest where the origin cannot carry even one clip per deadline and a cell is empty: one such venue fell from 58% to 4%.

### Damaged own caches and suspended phones

Refusing a request whose cache is damaged was simplest, but would refuse every request of such a phone. It is admitted again instead, at the cost of one more commit.

A suspended phone's request used to keep its deadline, and took capacity that admission had given to others: 61 of 1,000 `random-pauses` schedules failed. Lowering its priority on the phone alone would not survive a takeover, so the planner signs a later deadline. All 1,000 pass. The first version always postponed by 20 s, which turned a pause of 1 s into a wait of 33 s; it now tries 2.5 s first.

### Remaining failures

Of 12,000 new seeds, 3,000 per family, 7 failed at 4075cae. At 39792f3, 4 of another 12,800 fail. None is fixed.

| Seed | Late | Cause in the trace | Possible change |
| --- | --- | --- | --- |
| Unplaced 20886 | 2, by up to 2.1 s | The clip's relayed pieces were lost 3 s before the deadline, while senders crashed. The bus had fallen behind, so the need after a sharer loss had grown to twice the cap | The guard keeps only the bus limit true after admission. It could keep the origin's limits too |
| Combination 21364 | 2, by 0.6 s | In a cell with 100% loss, pieces were still fetched for relays | Do not relay below some delivery ratio |
| Combination 23041 | 1, by 0.4 s | A clip that needs more than the whole origin moved to an empty cell. Two standard deviations do not cover one rare, large move | Reserve for the largest request, which would refuse every such clip |
| Mixed 21044 | 26, by up to 7.2 s | Not traced. It has three new clips and 30 Mbit/s of origin per cell, and passes without its moves | Reserve a copy of an unplaced clip for each cell that its requesters may enter |

Repeating the losses of partly cached clips (cause 10) has a price: crowds for such clips fell from 24% to 21% served, and one from 87% to 21%. Booking their replacements at admission would recover that; it was not tried.

Earlier seeds also failed when 16 to 20% of the requesters moved within 3 s, and when 8 sharers remained in a cell of 40.
