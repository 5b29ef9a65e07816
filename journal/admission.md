# Admission and the origin budget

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

## Open: many unplaced clips together with lying senders

`workload generate --preset random --republish-count 8 --unplaced-share 0.3 --max-clip-mb 60 --malicious-share 0.02` keeps a small venue's origin saturated with relayed clips. A lying relay with only two receivers was never quarantined (seed 3252, 9 late), so one report now ends a phone's use as a relay. The reserve for a sharer loss also got 10% of slack (seed 3114 without liars, 5 late). Both seeds now pass, but 2 of seeds 4001 to 4200 do not: 4179 (1 late) and 4130 (62 late, with a mass crash and two leader pauses). The likely cause is that a liar's copy must be fetched and broadcast again, for which admission reserves nothing. It is not confirmed.
