# Without an outage reserve, requests are late when a small cell loses nearly all of its sharers

State: limit. Such a loss is outside the [envelope](../../docs/guarantees.md#the-fault-envelope).

Stress sweeps had found four such seeds, which `workload stress` filed as outside the envelope: `random-combinations` 60120, 409087 and
409162, and `random-crowds` 300115. One to five sharers are left, and waits reach 35 s. A [later sweep](../cost-of-fixes.md#stress-sweep) added `random-combinations` 4000302.
Another added `random-combinations` 12001213, which the table omits: at 12.9 s, 7 sharers are left instead of 13, and 8 requests are late (7 with 0.3.0).

**Cause.** Admission and placement count on the mean number of survivors, although each sharer leaves independently: of 14, 4.6 ± 1.8 remain.
The origin then needs longer than the deadline for what was accepted, so only a refusal helps.

**No schedule after the loss meets the deadlines.** Each seed loses more than the `tolerated_sharer_loss` of 67%. The table counts the pieces that no survivor holds once
per clip, as if relaying were free and lossless, from the planner's state shortly after the loss. The origin's pieces are its whole cap until the last of those deadlines, to about 5%.

| Seed | Usable sharers of the cell | Time | Pieces that only the origin has | Pieces that it can send |
| --- | --- | --- | --- | --- |
| 60120 | 11 to 1 | 10.7 s | 2,380 | 12.5 s × 124 = 1,550 |
| 300115 | 26 to 2, later 4 | 14.0 s | 1,560 | 13.5 s × 56 = 760 |
| 409087 | 31 to 5 | 4.8 s | 7,720 | 15.7 s × 372 = 5,840 |
| 409162 | 14 to 0 | 11.4 s | 4,330 | 15.4 s × 235 = 3,620 |
| 4000302 | 13 to 3 | 5.2 s | 960 | 16.4 s × 23 = 380 |

Whether another order of service before the loss would have helped was not examined.

**Failed attempts.** Admission counted on three, and then on two, standard deviations fewer survivors. Both passed the four seeds, and the reference
venue served as much as before. But the placement has no redundancy for that margin. With three, a cell of 100 sharers accepted 2 clips instead of more than 10.
With two, cells of 30 phones served 26% instead of 70%, and cells of 60 served 67% instead of 93%.

Two standard deviations in both admission and placement, applied through `tolerated_sharer_loss`, also pass the four seeds. But without any fault, three seeds of
`demo` then serve 45 to 73% instead of 91% with 30 phones, and 70 to 78% instead of 91 to 96% with 60. With 200 they serve as much. That would refuse
many feasible requests for a loss beyond the configured one, so it was not kept.

**What is covered.** A deployed venue now tolerates at least one cell outage, and the four seeds pass with that reserve; 300115 then serves nothing.
`workload stress` reports any late request of an unchanged preset as `FAILED` again.

**Tests** (xorcast-sim). `small_cell_that_loses_more_than_its_share_of_the_sharers_makes_no_request_late` is expected to fail, as is `small_cell_with_more_opt_outs_than_tolerated_makes_no_request_late` for the two later seeds.
`small_cell_has_no_late_request_if_its_sharer_loss_is_tolerated` passes for those two with `tolerated_sharer_loss = 0.85`.
`outage_reserve_covers_a_small_cell_that_loses_most_of_its_sharers` passes for the three that serve requests.
