# A commit counter with a future modification time hid another user's start

State: fixed

Each user has its own commit counter for a data directory. A counter was outdated if another user's had a later modification time. After a step of the clock, a counter from the future
was never outdated, so a directory that another user had replaced could count as current. Another user's counter from the future made every start wait instead.

**Fix.** A counter stores a hash of the other users' modification times, and any change outdates it.

**Test.** `modification_time_in_the_future_neither_hides_nor_repeats_the_use_by_another_user` in `xorcast-raft`.
