# After a failover between origins, the cap cannot be raised during a match

State: fixed

An independent model tester (core) found this regression of [the fix for moves](move-stops-reached-origin.md). After phones had failed over from origin 0,
`config set origin_mbit_s=24` timed out in `live`, "waiting for a phone to reach origin 0". It also did so after the network's repair, in the next match, without open requests. No request was late.

**Cause.** `Dependency::PhoneContact` applied to restarts as well as to moves. Only a phone's fetch or the origin's restart ended it.

**Fix.** While the dependency lasts, the change commits when no request is open, and admission pauses for the restarts, as with a single origin.

**Rejected.** Exempting restarts would briefly stop the only origin that phones reach. Ending the dependency with a probe [made a move unsafe](probe-erases-failover.md).

**Cost.** Until a phone reaches the other origin or that restarts, new requests are refused for the seconds of the restarts, and the change waits while any request is open.

**Tests.** `cap_can_rise_during_a_match_after_a_failover` (xorcast-net) and the system test `cap_rises_during_a_match_although_phones_reach_only_one_origin` failed without the fix.
