# Each retry of a slow write added another copy of it to the log

State: fixed

A model developer saw `large_write_at_a_follower_enters_the_log_once` fail on an overloaded machine. With four clusters on one core, 1 of 12 runs found 3 copies.

**Cause.** A client repeats a write after a commit timeout or a failed probe. The replica recognized the repetition only when it applied it, so it proposed
the whole command again, which slowed the cluster further.

**Fix.** Every write follows a barrier. If that has applied an earlier attempt, the replica answers from its state, and proposes nothing.

**Test.** `slow_transfers::repeated_request_enters_the_log_once` found 4 copies without the fix.
