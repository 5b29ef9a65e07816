# After the servers' clocks were corrected backwards, every cell booked the whole origin

State: fixed

An independent model tester (core) stepped all servers' clocks back by 300 s. A third to a half of the accepted requests were then late,
by up to 19 s.

**Cause.** The origin ledger ignores a load that is older than the cell's recorded one, and still accepted its booking. Every load after
the step was older, so each cell saw the others as idle. The same step kept an abandoned request open for its length, which holds up
`phase placement`. The arrival history and the demand's decay already handled a step.

**Fix.** The leader, while its clock agrees with the others, commits `CorrectTimes` when a load or a deadline is more than 0.5 s in the
future. Loads keep their lifetimes, so work in progress stays booked. Recording every booking whatever its time was rejected: a delayed
proposal would replace a newer load, and the other cells' future loads would still count until they were due.

**Cost.** One new command in format version 4, and a scan of the loads and open requests four times a second on the leader.

**Tests.** `clock_steps` in xorcast-control. Both tests failed before the fix.

The same tester found a second trigger: while one replica is down, another's wrong clock can win the tie with the third, and commit future
loads. The same correction repairs the ledger. Both of the tester's scripts now have no late request (0 of 58 and 0 of 60).
