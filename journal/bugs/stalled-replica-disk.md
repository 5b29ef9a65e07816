# A replica with a stalled disk kept its cells and refused their requests

State: fixed

Found by an independent model tester (storage). With each flush of a follower delayed by 60 s, 9 of 10 requests of its cell were refused,
while it was ready and reported no problem.

**Cause.** Its proposals get their responses from its own state, which then lagged. Availability depended only on the clock and the shutdown.

**Fix.** A replica is unavailable, and hands over its cells and the leadership, while a write to its log has taken 1.5 s, or it has needed 2 s
to reach the majority's index. That applies only while a majority of the others is ready and can write, so a shared stall changes nothing.
`status` names it. The first attempt compared only the indexes, and failed: the follower kept applying entries, each a little too late.

**Cost.** Requests in the first 2 s of a stall can still be refused. The replica returns 3 s after the last sign.

**Test.** crates/xorcast/tests/system/operations/stalled_disk.rs, for a follower and a leader. It fails without the fix. In the tester's script,
the planner is now the leader, which applies the log without its own flush, and `/v1/status` of the stalled replica is now 503. An adapted copy
makes the planner a follower and reads `/v1/replica-status`. It fails without the fix, and passes with it, with and without its trigger.
