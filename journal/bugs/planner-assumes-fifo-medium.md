# On a medium whose senders take turns, a crowd for one uncached clip is served less

State: open

The simulated bus has one FIFO queue. A contended medium gives each sender a turn, so the planner's rounds overlap. [bus-turns.patch](../bus-turns.patch) models that.

**Symptom.** 160 phones of one cell request a clip of 250 MB within 0.5 s, of which the sharers hold 0.6 copies. No promise is broken, but more requests are refused:

| Bus | Served, five seeds |
| --- | --- |
| FIFO | 93, 100, 100, 99, 100% |
| Turns | 89, 94, 83, 84, 89% |
| Turns, with a settling time of 160 ms instead of 60 | The same |

[Other workloads](../phone-radio-cost.md#interleaved-senders) do not change.

**Suspected cause, not confirmed.** `Request::handle_progress` settles every round before the latest one that the phone has heard. With turns, the rest of a long order then counts as lost, and admission uses that loss.
A report would have to count frames for each unsettled round.

**Test.** With the patch, `crowd_for_a_partly_cached_clip_is_served_with_a_small_origin` in xorcast-sim fails. The patch is not applied for that reason.
