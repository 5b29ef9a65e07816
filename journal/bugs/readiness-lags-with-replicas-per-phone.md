# With `replicas_per_phone`, `readiness` omits phones for about a second

State: fixed

A model developer found this remainder of [an earlier bug](readiness-counts-no-phone-after-match.md). It affects phones that have just connected, and the change of period 3 hours after a match.

**Cause.** A replica commits its own phones before it answers. The others commit theirs every 0.5 s, at most 4,096 at a time.

**Fix.** Before it answers, a replica calls `/v1/attendance-barrier` on every peer whose heartbeats arrive. Each catches up with the log and commits its phones.
The replica repeats that if the period has changed meanwhile. It does so without `replicas_per_phone` too, because a phone can reach only some replicas.
It stops waiting for a peer when its heartbeats stop, and for all after 2 s, so a dead or paused replica fails no query. The phones that only such a replica knows count once it commits them.

**Cost.** Each `/v1/readiness` and `/v1/placement` takes one HTTPS request per peer, and a further Raft barrier on every replica.

**Tests.** `every_replica_counts_a_phone_that_connects_to_only_two` (system) failed without the fix. `readiness_answers_while_a_replica_is_paused_or_dead` covers the opposite error.
