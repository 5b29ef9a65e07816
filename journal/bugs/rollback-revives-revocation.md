# A rollback revived a token that an origin listed as revoked

State: fixed

An independent model tester (recovery) rolled all replicas back as soon as a revocation had returned. In 3 of 23 attempts, the token worked again, and `status` showed no problem.

**Cause.** The revocation waited for an origin's list of revocations. Only the revision of the origin's catalog record shows a rollback, and another loop polls that.

**Fix.** A revocation waits for both.

**Test.** `operations::restores::origin_can_show_the_loss_of_a_revocation_when_the_command_returns` failed without the fix. The tester's script passes with and without its trigger.
