# From a round trip of 400 ms between all replicas, requests are refused

State: limit. The [manual](../../docs/operator.md#servers) requires a round trip below 100 ms, and `status` names a link that has exceeded it for 5 s.

The remainder of [the bug at 300 ms](slow-replica-links-refuse-requests.md), which has the measurements: 2 to 8% are refused at 400 ms, and about a third at 500 ms.

**Cause.** A command waits for the previous batch, and each batch takes up to 3.5 round trips, so some decisions exceed their 2.4 s. Above the lease of 575 ms, nothing commits.

**Left to try.** Several batches in flight, and a lease that follows the measured round trip. openraft's lease is fixed at its start, and a longer one delays every election.

Commits resume when the links have recovered, which `cluster_commits_again_after_round_trips_above_the_lease` shows. [Another option](../replica-timeouts.md) was not built either.

**Test.** `slow_transfers::follower_commits_in_time_at_a_round_trip_above_the_lease` is expected to fail.
