# A backward step of the servers' clocks made the open requests late

State: fixed

An independent model tester (core) stepped all servers' clocks back by 60 s under load. 14 to 15 open requests ended after up to 31 s.

**Cause.** Their signed acceptances kept deadlines that were now 60 s too late. The planners and the origins served them last, and admitted new
requests into their capacity.

**Fix.** `Resume` carries the time that is left on the phone's clock. If the acceptance has over 0.5 s more, the planner signs it again with
the earlier deadline, and the phone replaces it.

**Cost.** One field in protocol version 4. A lying phone can move its own allowances ahead of other requests, as it could with a false deficit.
The replicas still restart together after a step, so new requests are refused for about 4 s. A forward step was not examined.

**Tests.** `resumed_request_keeps_the_time_that_its_phone_has_left` (xorcast-control) and
`planner_corrects_the_deadline_of_an_acceptance_but_not_that_of_the_phone` (xorcast-phone-core). The tester's script passes.
