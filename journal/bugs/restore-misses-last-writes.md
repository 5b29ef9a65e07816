# A restore revived a revocation or a takedown that was confirmed just before the loss

State: fixed

An independent model tester (operator) killed all replicas as soon as both commands had returned, and restored. In 4 of 7 attempts, the token worked
again or `status` did not name the clip.

**Cause.** Origins learn of both by polling every 0.2 s, and the commands did not wait for that.

**Fix.** A takedown and a revocation return once an origin remembers them. The write has been committed by then, so the wait ends after 1 s, and is
omitted while no origin is alive.

**Cost.** Both commands return up to 0.4 s later; they take effect as early as before. [Publications](restore-misses-last-publication.md) now wait too.
A change while the origins reach no replica has no copy outside the replicas, so nothing can name it.

**Test.** `operations::restores::origin_remembers_a_takedown_and_a_revocation_when_the_command_returns` failed without the fix. The tester's script passes with and
without its trigger.
