# Origins served earlier editor tokens while a restore was unconfirmed

State: fixed

A lead from a model's reading, reproduced on real processes: a token from before the restore downloaded a whole clip from an origin.
Its revocation can have been lost with the restore, if that origin was down at the time.

**Cause.** The origins' policy showed an unconfirmed restore only as the phase `closed`.

**Fix.** The policy has the time of the restore. Until the confirmation, an origin accepts uploads and whole downloads only with a later
recovery token, or from another origin. It holds other editors' requests for 3 s before it refuses them, so that one that follows the
confirmation at once succeeds.

**Test.** `operations::restores::origins_accept_only_the_recovery_token_as_an_editor_until_the_confirmation` failed without the fix.
