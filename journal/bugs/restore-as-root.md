# After a restore as root, a plain restart needed every replica

State: fixed

An independent model tester (operator) ran the documented `xorcast restore` as root, and the replica as the service's user. With another replica
down, a restart then left no majority.

**Cause.** The command created the commit counter in `/dev/shm`, which the service could neither open nor remove.

**Fix.** Each user has its own counter for a data directory. A count is ignored for one start if another user's file has changed since.

**Test.** `another_user_invalidates_the_count_for_one_start` in `commit_counter.rs` covers the new rule. Showing the old failure takes two users, so only
the tester's script does: it failed before, and passes with and without its trigger.
