# After a restore without origins, a lost token that revokes another escapes the revocation of its issuer

State: open

The remainder of [a fixed bug](bug-late-origin-token-escapes-revocation.md), found by an independent model tester (restore). It needs a token that was issued since the backup, and both revocations before any origin returns.

**Cause.** A revocation keeps its caller's token. The state records that a lost token was a caller, but not of which revocation. `token list` shows the token, and a repetition after an origin's return revokes it.

**Left to try.** Storing each revocation's caller until the origins are merged, which changes the stored state. That was not attempted.

**Test.** `remembered_tokens::late_revocation_covers_the_caller_of_another_revocation` in xorcast-control is expected to fail.
