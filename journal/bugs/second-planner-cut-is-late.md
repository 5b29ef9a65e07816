# A second planner's partition was not taken over for 17 s

State: fixed

A model tester cut two planners off from the phones, 10 s apart, while two requests were open. They took 20.6 to 23.5 s.

**Cause.** The reports of fewer than three phones counted once in 30 s, because a phone can lie. The envelope's gap between faults is 9 s.

| Option | Verdict |
| --- | --- |
| An interval of 8 s while no phone answers the planner | An idle planner asks nothing, so one liar could cause 11 takeovers in 90 s; the tests allow 9 |
| A budget of three takeovers | Fails at the fourth fault in turn |
| **The planner confirms the reports** | Its heartbeat says that the messages which must come have stopped: progress reports of open requests, or three periodic `Status` messages of a match |

The limit of 30 s does not protect such a planner. The tester's second takeover now takes 1.1 s, and the requests 14.8 s.

**Cost.** One optional field in the heartbeat. In a small idle cell, three statuses are often missing by chance, and a liar can then cause a takeover every 8 s.

**Test.** `ownership::one_requester_replaces_each_planner_that_is_cut_off_from_the_phones_in_turn`.
