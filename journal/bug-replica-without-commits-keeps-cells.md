# A follower that loses only TCP to the leader keeps its cells, which refuse for 15 s

State: open

An independent model tester (core) dropped TCP, but not UDP, between one follower of three and the other replicas. Its cell accepted no request for 14.5 to 15.7 s,
although a majority reached the phones. With UDP dropped too, the gap was 0.5 s. No accepted request was late.

**Cause**, from reading. Heartbeats are datagrams, and continue until the connection that supplied their key times out. Proposals use TCP, and their failure causes no handover.

**Not attempted.** Tying heartbeats to TCP, or handing over after failed proposals. Packet loss stalls a connection for seconds, which is why heartbeats avoid it.
A leader that lacks CPU time or a quorum fails every replica's proposals. Either rule would then replace planners that are delivering accepted requests.

**Left to try.** Handing over only while another replica's heartbeats show that its proposals commit.

**Test** in xorcast-control, expected to fail: `cell_recovers_from_a_planner_that_sends_heartbeats_but_cannot_commit`.
