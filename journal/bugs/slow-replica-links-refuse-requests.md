# At a round trip of 300 ms between all replicas, half of the requests were refused

State: fixed

An independent model tester (core) found it. The refusals were `Unavailable`, and no accepted request was late.

**Cause.** openraft's leader had a lease of 425 ms from the creation of the last heartbeat that a majority has acknowledged. It has one in flight per follower, so above half of that
the lease lapses before each renewal. The leader then refused forwarded writes, and `quorum_loss_probe_interval` silenced it for longer than the followers' election timeout.

**Failed attempts.**
- Holding a forwarded batch until the lease is valid changed nothing alone.
- Without the silence as well, a leader whose own links took 500 ms kept its followers, and every request was refused.
- A longer lease with the silence sufficed for 300 ms, but not for 400 ms: a silent leader creates no heartbeat, so the next one is already old when it is sent.

**Fix.**
- The lease is 575 ms. Followers still campaign after 650 to 850 ms, by a timer of their own.
- The leader holds an offer through a lapse, and a new connection restarts a request's timeout.
- A leader falls silent only if it has neither a lease nor working links to a majority.
- Heartbeat receipts measure round trips. A leader whose round trip exceeds 190 ms hands over to a replica with less than half of it.

**Result.** Refusals among 100 requests in 20 s, on real processes behind TCP proxies, with two runs each on a busy machine. The delay begins with the requests.

| Round trip | Before | After |
| --- | --- | --- |
| All links: 200 ms | 0, 0 | 0, 0 |
| 300 ms | 47, 36 | 0, 0 |
| 400 ms | 82, 59 | 7, 2 |
| 500 ms | 99, 99 | 29, 31 |
| Only the leader's links: 250 ms | 2, 0; median decision 1 s | 0, 0; 0.02 s |
| 500 ms | 3, 0 | 3, 7 |
| The leader is killed, with no delay | 0, 0 | 0, 0 |
| With 200 ms on all links | 4, 6 | 8, 8 |
| With 300 ms | 67, 50 | 16, 18 |

**Cost and limit.** A failed campaign is repeated 150 ms later than before, and the first election after a restart of all replicas begins 300 ms later.
[Slower links still refuse](slower-replica-links-refuse-requests.md), and the first version [could block an election](leader-without-quorum-blocks-election.md).

**Tests.** `follower_commits_in_time_at_a_round_trip_of_450_ms` and `leader_with_slow_links_transfers_the_leadership` in `coordinator::slow_transfers` failed without the fix.
