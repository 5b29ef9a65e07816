# A warm-up in a lightly loaded venue cost the origin 15.5 copies

State: fixed

`unfinished_caches_are_completed_only_in_a_warm_up_and_only_on_sharing_phones` found it at f69ae85, which then changed the test's forecast.

**Cause.** Where every allocation serves everybody, the model's served share does not rank them, and it kept whole and spread clips.
A piece of a spread clip has one holder. If that phone's cache is unfinished, only the origin has the piece.

**Fix.** In such a venue every clip is coded, if that fits, still serves everybody and loses under 6 points of cache hits. The test's
venue now needs 0.8 copies. [Where one of these conditions fails](warm-up-of-spread-clips.md), spread pieces get a second holder.

**Failed attempt.** Coding without the limit on lost hits served 23% or 29% instead of 44% in `false-outage-800827`, whose crowd meets a radio outage.

**Cost.** Served shares in the simulator, with 3 cells and seed 9100, one run each:

| Forecast and actual requests per phone | Reference | `unforecast` |
| --- | --- | --- |
| 0.375 and 0.375, the default | 86.8%, unchanged | 75.6%, unchanged |
| 0.1 and 0.11 | 100%, unchanged | 99.4%, unchanged |
| 0.1 and 0.375 | 83.1% instead of 84.4% | 73.8% instead of 75.2% |

A top-up of a coded allocation also solves the model without coded clips, which about doubles its computation.

**Test.** The one above, with its workload from before f69ae85.
