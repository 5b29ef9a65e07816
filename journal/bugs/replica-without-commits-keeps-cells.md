# A follower that lost only TCP to the leader kept its cells, which refused for 15 s

State: fixed

An independent model tester (core) dropped TCP, but not UDP, between one follower of three and the other replicas. Its cell accepted no request for 14.5 to 15.7 s,
although a majority reached the phones. With UDP dropped too, the gap was 0.5 s. No accepted request was late.

**Cause.** Heartbeats are datagrams, and continue until the connection that supplied their key times out. Proposals use TCP, and their failure caused no handover.

**Fix.** A replica whose admission has no response after 0.3 s says so in its heartbeats. It and its peers then propose an empty `CloseRequests` every 0.3 s. It hands over its cells
once a majority's have committed for 2.4 s, while none of its own has and no heartbeat was lost. It is available again at its first commit, or when that majority fails.

**Rejected.** Tying heartbeats to TCP, or handing over after any failed proposal. Packet loss stalls a connection for seconds, and a leader without CPU time or a quorum
fails every replica's proposals. Either rule would replace planners that are delivering accepted requests.

| Three real replicas | Before | After |
| --- | --- | --- |
| One follower has no TCP to the others: longest time without an acceptance | 17.7 s | 3.3 s |
| It has none to the leader | not run | 3.3 s |
| No replica has TCP to another for 10 s | not run | no takeover |
| 20% loss on one follower's links: runs with a takeover | 1 of 5 | 2 of 5 |

In the two of those three takeovers whose logs were read, one of each version, the replica had reported a lag behind the log, which is an older rule.

**Cost.** About three log entries per second and replica during a stall. If heartbeats are lost too, the handover can still take 15 s.

**Tests** in xorcast-control: `cell_recovers_from_a_planner_that_sends_heartbeats_but_cannot_commit` and the three after it.
