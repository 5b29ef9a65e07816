# An origin that had missed the upgrade counted as alive

State: fixed

An independent model tester (operator) left origin 0 on 0.3.0. `status` showed no problem, and after a crash of origin 1, 15 of 19 requests were accepted and never ended.

**Cause.** HTTP between servers had no protocol version, so replicas took that origin's reports and voted for it, while phones could not fetch from it.

**Fix.** Clients send `Xorcast-Protocol-Version`. Replicas ignore reports, and all voters refuse lease requests, without their own version. `/v1/node` has
`protocol_version`, and `status` names a replica or an origin with another one or none.

**Cost.** Such a server counts as down for changes. `status` does not sample radios.

**Test.** `operations::moves::origin_of_another_protocol_is_not_alive_and_gets_no_vote`. The tester's script passes in both variants, with and without its trigger.
