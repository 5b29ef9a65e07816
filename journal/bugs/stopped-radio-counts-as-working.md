# A radio that stops answering counts as working

State: open. [A patch](stopped-radio-counts-as-working.patch) removes most of it in the simulator.

**Found by** a model, with the new preset `random-radio-pauses`. Of the 50 seeds from 81000000, 13 fail. In 81000031, requests that arrive up to 18 s into the pause are accepted and late. It was not repeated on real processes.

**Cause.** The planner lowers its estimate of the bus only for samples that the radio reports as late or dropped. A stopped radio reports nothing, which the planner takes for crashed senders, and those then renew their leases.

**Patch.** From the sixth consecutive round without any result, each such round counts like a dropped one.

| 50 seeds from 81000000, before and after | Failed seeds | Late, not excused | Served |
| --- | --- | --- | --- |
| `random-radio-pauses` | 13, 6 | 61, 7 | 48.9, 47.9% |
| `random-links` | 3, 3 | 8, 8 | 44.3, 44.3% |

The tests of xorcast-sim and xorcast-planner pass with it. It is not merged for two reasons. `cell_recovers_from_a_planner_that_sends_heartbeats_but_cannot_commit` (xorcast-control) fails, because its phones confirm no order, which now is a stopped radio.
And a control path that delays all results by over a second looks the same; a second such delay within 8 s would leave the estimate low. That needs a run with starved real processes.

**Test.** `request_during_a_pause_of_the_radio_is_refused_or_served_in_time` (xorcast-sim) is expected to fail.
