# After a restore without origins, a lost token that revokes another escapes the revocation of its issuer

State: fixed

The remainder of [a fixed bug](late-origin-token-escapes-revocation.md), found by an independent model tester (restore). It needs a token that was issued since the backup, and both revocations before any origin returns.

**Cause.** A revocation keeps its caller's token. The state recorded that a lost token was a caller, but not of which revocation.

**Fix.** Until the origins are merged, the new command `RecordCaller` stores the token and the caller of each revocation. The merge keeps a caller only if no other recorded revocation covers it.
A lost caller is no longer listed as its own issuer.

**Cost.** One more commit, and two stored IDs, per such revocation. They are a new variant among the write revisions' targets, because a new field would change the snapshots' encoding.

**Tests.** The system test `revocation_after_a_restore_covers_a_lost_token_that_revokes_another` failed without the fix. In xorcast-control, `late_revocation_covers_the_caller_of_another_revocation` now uses the new command, and
`late_revocations_have_the_effect_that_they_have_without_a_restore` compares every pair of revocations among seven tokens with a state that has lost nothing.
