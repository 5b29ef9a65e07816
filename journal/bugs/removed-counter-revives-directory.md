# After the removal of their commit counters, abandoned directories displaced a restore

State: fixed

A model developer saw `restore_follows_a_history_from_a_time_of_fast_clocks` fail once: two returning directories won, and the cluster lost a publication.
The replicas' logs were not kept, so the cause is inferred from the code, and reproduced only by the test below.

**Cause.** A starting replica removes the host's counters of absent directories after an hour, or at once if its clock is ahead, as in a concurrent test. The next directory at such a path
counted from 0. So the earlier one had a higher count when it returned, passed as current, and a majority of those displaces any history.

**Fix.** The counter also has the inode of the database whose transactions it counts. Any other database at that path counts as replaced.

**Failed attempt.** Starting a new counter at the time changed the stored bytes, and depended on the clock.

**Test.** `directory_that_is_moved_back_after_the_removal_of_its_counter_is_not_current` in raft/storage/commit_counter.rs failed without the fix.
