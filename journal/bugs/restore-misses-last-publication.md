# A restore did not name a publication that was confirmed just before the loss

State: fixed

An independent model tester (recovery) killed all replicas as soon as a replacement had returned, and restored. `status` named no clip, and no origin's record had the new file.

**Cause.** Only [takedowns and revocations](restore-misses-last-writes.md) waited for an origin's next poll.

**Fix.** Publications and updates wait too. An origin that has stored a record polls again at once, which halves the wait.

**Cost.** The response comes up to about 0.2 s later, or 1 s if the origins have just failed. The write takes effect as early as before.

**Test.** `operations::restores::origin_remembers_a_publication_when_the_command_returns` failed without the fix. The tester's script passes with and without its trigger.
