# Consecutive stalls of requesters made a saturated bus late

State: fixed

The stress sweep in [cost-of-fixes.md](../cost-of-fixes.md#stress-sweep) found it in the simulator: `random-mixed` 8000977 had 2 requests late by up to 0.8 s,
inside the envelope. With `--set seed`, 92 of 100 seeds had late requests, and waits reached 33 s. Every phone stalls once, and the origin has 7.5% of the bus's rate.

**Cause.** The stall reserve gives each request time, but gives the bus no airtime. In deadline order one flow has the whole bus. It kept the bus for 1 s of a sole
requester's stall, and for all of it if another requester listened. Those pieces were sent twice, so each such stall delayed all later requests, and the delays added up.

**Fix.** While the origin is overloaded, a round serves a flow last if a phone whose report is overdue needs at least as many of its pieces. The airtime goes to the
next deadlines. A phone that listens waits at most until it needs the rest of its time before its delivery deadline. None of 60 seeds is late, and the longest wait is 19.3 s.

| Failed attempt | Late seeds of 60 |
| --- | --- |
| The origin relieves the tight deadlines instead of serving players | 52 |
| Only the stalled phone's own demands wait | 48 |
| Deferred work leaves the deadline list, whose slack then goes to playback | 0, but waits of 19.95 s |
| A phone that listens may spend its stall reserve on waiting | 0, but `random-crowds` 9200091 went from 0 to 3 of 40 |
| A phone that listens also keeps the time of a takeover | 3 |

**Cost.** With an overloaded origin and a full bus, a player can wait up to 2 s for each silence of another requester of its clip, and can lose its time for a takeover.
Admission still books no airtime for stalls, so the bound stays statistical.

**Tests** (xorcast-sim). `requester_that_stalls_during_a_shared_delivery_completes_in_time`, `consecutive_stalls_on_a_saturated_bus_make_no_request_late`
and `request_that_waits_for_a_stalled_requester_keeps_its_stall_reserve`.
