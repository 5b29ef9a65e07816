# A move stopped the last origin, which one replica could not reach

State: fixed

Found by an independent model tester (operator tools). Replica 0 was cut from both origins. It moved one and then the other during a match, and an accepted request never ended.

**Cause.** A server that did not answer the handling replica counted as down, and a server that is down can always move.

**Fix.** Each replica's report lists its connected replicas and the origins that report to any replica. Such a server counts as running. If the
decision needs a replacement that runs but does not answer, the replica responds with 503, and the command tries the next one. An origin that
answers but reports to no replica is no replacement.

**Cost.** `/v1/node` has more fields. A server that is cut from every replica still counts as down, and exits when it learns of its move.

**Tests.** crates/xorcast-rollout/src/live_change.rs: `origin_that_reports_to_a_replica_runs_although_the_observer_cannot_reach_it`,
`replica_with_heartbeats_runs_although_the_observer_cannot_reach_it` and `origin_that_reaches_no_replica_is_no_replacement`. All fail without
the fix. The tester's script passes with and without its trigger.
