# A replica that was cut from the phones only takes over a cell without its sharers

State: fixed

Found by an independent model tester (core). With `replicas_per_phone = 2`, a planner lost its link to the phones for 20 s, and its successor was killed 10 s after the heal.
The first replica was ready with 4 of 80 phones, and took the cell. 9 to 19 of 48 requests were late, by up to 5.6 s. With connections to all replicas, none was late in two runs.

**Cause.** The replica closed the connections after 12 s without an acknowledgment, which an idle phone notices after 60 s. [`PeerReturns`](healed-standby-without-sharers.md)
requests a `CheckConnection` only after a gap in the replicas' heartbeats, and those never stopped.

**Fix.** A replica names the phones whose connections have failed in its heartbeats, 64 at a time, until its reachable peers have acknowledged them.
Each peer sends `CheckConnection` to those that it has. A broadcast for each timeout would not do, because phones leave coverage all the time.

**Cost.** A field in the heartbeat, and a message from each peer for each failed connection. A phone still waits an eighth of the outage between
its attempts. If a phone is cut from all replicas for over 24 s, the notice times out the other connections too, which the idle phone notices after 60 s.

**Test.** `phones_check_once_the_connections_that_a_replica_has_lost_although_heartbeats_are_lost_too` (xorcast-control). The tester's script passes twice, with 80 of 80 phones,
and so does its control. Only the script covers the coordinator's detection of the failure.
