# An origin whose addition a restore has lost is ignored if it returns during a match

State: fixed

An independent model tester (restore) found this regression of [the safe merge](live-merge-breaks-deadlines.md). An origin that was added after the backup returned in `live`.
The cluster did not add it, not even in a later phase, and `status` did not name it. If it was the only running origin, every request got a 503. Its revocations were merged.

**Cause.** `select_safe_changes` omits added origins. The origin's memory then counts as merged, and `status` surveys only configured origins.

**Fix.** [The merge](../deferred-merge.md) adds the returning origin at once. No planner depends on the number of origins, so the replicas restart in turn.
An origin whose settings the merge defers restarts without waiting for a replacement. It would otherwise keep its lost cap, and the replicas would wait for it.

**Rejected.** Deferring the addition needs a survey of origins that are not configured, and leaves a match without an origin if the others fail.

**Tests.** `safe_changes_include_the_addition_of_the_returning_origin` (xorcast-net) and, on real processes,
`operations::config_merges::origin_whose_addition_was_lost_serves_a_match_alone_with_the_cap_of_the_cluster` failed without the fix.
