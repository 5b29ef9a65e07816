# A rollout after a replica's crash loop made requests late

State: fixed

**Finder.** An independent model tester (operator). 0.3.0 has the bug.

**Symptom.** With `replicas_per_phone = 2`, replica 0 crashed 6 times in a minute. A later `config set` in `live` made accepted requests take up to 26.5 s, and over 20 were refused as `Unavailable`.

**Cause.** The phones still backed off from replica 0 for up to 20 s, so most had not returned when replica 1 restarted. Replica 0 took the cell, and the other phones kept addressing replica 1, which never took it back.

**Fix.** That of [the restarted planner](restarted-planner-never-retakes-cell.md). In the tester's scenario on real processes, replica 1 now plans the cell while the phones stay away from replica 0. The longest wait was 15.5 s, and no request was refused as `Unavailable` (one run).

The backoff is unchanged, because two devices with one token need it.

**Cost.** None of its own.

**Test.** `requests_to_a_restarted_planner_replace_only_a_planner_that_lacks_phones` in xorcast-control, in which 2 of 20 phones have returned to replica 0.
