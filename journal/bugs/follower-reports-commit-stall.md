# `status` reported a wait for a commit, and exited with 0

State: fixed. It was never released.

`status_fails_while_two_stalled_disks_prevent_every_commit` failed in one of three full runs of the tests. Its output had the problem of replica 2, a follower, and not yet that of the leader.

**Cause.** Followers report a stall too, and now also when they hear no leader. Only the leader's decides the exit status, because one follower can be cut off from a working cluster. Both had the same text.

**Fix.** A follower reports that it waits for a leader's log. It also has its own remedy: a first fix shared the leader's, and `status`, which merges problems by their remedy, then hid the leader's. The test is unchanged.
