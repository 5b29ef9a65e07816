# `keys rotate` reused the keys of a failed attempt of any age

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. A failed rotation left `pending-keys`, and a rotation years later committed them as new.
They were in every copy of the directory made since, and their operator's and editor's tokens expire a year after the first attempt.

**Cause.** [Pending keys are reused](repeated-rotation-loses-keys.md), because a delayed request can still commit them. Nothing ended that.

**Fix.** If uncommitted keys are older than 10 minutes, the command writes the unchanged configuration, which [supersedes any delayed request](../delayed-writes.md), and then generates new ones.
No key's safety depends on that age. Deleting the keys at a refusal was rejected without being built: an earlier attempt of the refused request can still commit.

**Cost.** One more write in that case. It [keeps deferred settings](repeated-rotation-drops-lost-settings.md). The age is a file's modification time, which a plain `cp` resets.

**Test.** `operations::repeated_commands::rotation_replaces_the_keys_of_an_abandoned_attempt` (system) failed without the fix.
