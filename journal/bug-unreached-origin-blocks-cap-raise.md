# After a failover between origins, the cap cannot be raised during a match

State: open

An independent model tester (core) found this regression of [the fix for moves](bug-move-stops-reached-origin.md). After phones had failed over from origin 0,
`config set origin_mbit_s=24` timed out in `live`, "waiting for a phone to reach origin 0". It also did so after the network's repair, in the next match, without open requests. No request was late.

**Cause.** `Dependency::PhoneContact` applies to restarts as well as to moves. Only a phone's fetch or the origin's restart ends it.

**Not tried.** Exempting restarts, which briefly stops the only origin that phones reach, or pausing admission if no request is open.

**Workaround.** Make the change in `closed`. `status` also suggests a restart of the unreached origin. The tester tried neither.

**Test.** `cap_can_rise_during_a_match_after_a_failover` (xorcast-net) is expected to fail.
