# A replica below its log floor restarted during every slow election

State: fixed

A model tester saw once, with overloaded disks after a power failure, that a replica restarted every 19 s, and that `status` named no problem. The simulation reproduces it with syncs of 4 s.

**Cause.** Such a replica repeats its recovery after 10 s without a leader, because the floor's holder can be gone. An election on slow disks takes longer, and the restart began a new timeline. Only a replica that had once been ready reported a stall.

**Fix.** A new vote shows that a candidate has the floor, and extends the timeout by the longest pause of its campaigns. `status` names a replica that reaches a majority, but has had no leader or no commit in the 5 s since it started Raft.

**Test.** `replica_below_its_log_floor_does_not_restart_during_a_slow_election`. **Cost.** If the floor's holder is lost within an election, the restart comes 16 s later.
