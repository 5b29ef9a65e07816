# At a round trip of 300 ms between all replicas, half or more of the requests are refused

State: open

An independent model tester (core) found it. The refusals are `Unavailable`. There are none at 200 ms, and no accepted request was seen late.

**Cause.** openraft's leader has a lease of 425 ms from the *sending* of the last request that a majority has acknowledged. It has one heartbeat in flight per
follower, so above a round trip of about 212 ms the lease expires before each renewal. The leader then refuses writes, and `quorum_loss_probe_interval` stops its
requests, for 1 s unless an answer in flight renews the lease. That exceeds the followers' election timeout. Above 425 ms, no lease is ever valid.

**Attempts**, both undone, with one run per figure. The table has the refusals among about 121 requests.

| Change | All links 300 ms | All links 400 ms | Only replica 0's links 500 ms |
| --- | --- | --- | --- |
| None | 64; 107 for the tester | 90 for the tester | 0 |
| The leader holds a forwarded batch until its lease is valid | 62 | 74 | not run |
| That, and no `quorum_loss_probe_interval` | 0 | 12 | 121 |

The second is worse than the bug: a leader that cannot commit keeps its followers' leases alive, so one slow replica stops all admission. A longer lease would delay every election.

**Left to try.** Combine the first attempt with a leader that falls silent only after its lease has been expired for a whole lease without a break.

**Test.** `slow_transfers::follower_commits_in_time_at_a_round_trip_above_the_lease` is expected to fail. It uses 450 ms, because at 300 ms only some commits are late.
