# After a restore as root, a directory that was moved back counted as current

State: fixed

An independent model tester (operator) ran `xorcast restore` as root on two hosts, and later moved their old directories back. They formed a majority, and acknowledged a write that was then lost.

**Cause.** Root's commit counter outdated that of the service, which then began again at zero, behind the old directory.

**Fix.** An outdated count is no evidence of a current directory, but stays the minimum. So another user's counter, also one with a future time, can only make a replica wait for the others.

**Test.** `directory_that_is_moved_back_after_a_restore_by_another_user_is_not_current` in raft/storage/commit_counter.rs.
