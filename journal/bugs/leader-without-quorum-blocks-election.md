# A leader without a quorum blocked the election for 15 s

State: fixed

An independent model tester (core) killed one of five replicas, and dropped only TCP between the leader and two others. Every request was refused for 15 s instead of 1.2 s.
[The fix for slow links](slow-replica-links-refuse-requests.md) had caused it.

**Cause.** Datagrams kept the leader's links working, so it never fell silent, and its last follower refused every vote.

**Fix.** After two leases without a majority's acknowledgment, the leader alternates between silence and probes, whatever its links show. The tester's script now has a gap of 1.8 s.
With all links at 300, 400 and 500 ms, one run each refused 0, 8 and 38 of 100 requests.

**Test.** `unacknowledged_leader_with_working_links_is_silent_for_a_campaign_and_then_probes` in raft/election.rs checks the rule, and fails with the earlier one. Only the tester's script cuts TCP alone.
