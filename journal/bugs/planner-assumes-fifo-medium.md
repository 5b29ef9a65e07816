# On a medium whose senders take turns, a crowd for one uncached clip is served less

State: open

The simulated bus has one FIFO queue. A contended medium gives each sender a turn, so the planner's rounds overlap. [bus-turns.patch](../bus-turns.patch) models that; apply it without its change of the manual.

**Symptom.** 160 phones of one cell request a clip of 250 MB within 0.5 s. No promise is broken, but more requests are refused. Mean served share of eight seeds, and the worst:

| Bus and planner | Quota of 1 MB | Quota of 2.2 MB |
| --- | --- | --- |
| FIFO | 93.8%; 93.8% | 98.9%; 95.0% |
| Turns; the latest round that a phone has heard settles all earlier ones | 85.5%; 73.8% | 100%; 100% |
| **Turns; reports count overlapping rounds (the present planner)** | 93.6%; 92.5% | 91.9%; 77.5% |
| The same, and a round that a report lists stays open whatever the bus's clock says | 89.8%; 77.5% | 97.5%; 80.0% |
| The same, and a settling time of 160 ms instead of 60 | No change | No change |

[Other workloads](../phone-radio-cost.md#interleaved-senders) did not change with turns, as measured with the second row's planner.

**First cause, fixed.** Orders reach the radio one round early. A FIFO queue holds them back, but a contended medium sends them among the frames of the previous round, whose rest then counted as lost.
`Progress::overlapping_rounds` now has those rounds' counts.

**Wrong guess.** That seemed to be the whole cause, because it restored the first column. But the old inference also counted the late frames as heard in the next round, which hid the following one. Over both columns, the fix gains nothing.

**Second cause, not fixed.** In the one run that was traced, a receiver's delivery ratio fell to 0.68 at 0.37 s, with a true one of 0.95, and the refusals began in that dip. It rests on a few rounds, whose frames are
attributed late. Next would be counting heard frames for each round, against that round's orders, instead of subtracting running totals.

**Test.** With the patch, `crowd_for_a_barely_cached_clip_is_served_with_a_small_origin` in xorcast-sim fails, with 85.8% against 90%. The patch is not applied for that reason.
