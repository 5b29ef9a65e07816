# After a restore, a revocation spared the staff tokens that had been issued since the backup

State: fixed

An independent model tester (operator) revoked an operator after a restore. A token that this operator had issued since the backup still took a clip down.

**Cause.** Only the replicated state linked a staff token to its issuer.

**Fix.** The origins' record has the list of staff tokens, without their texts, and a restore merges it. Issuing one waits up to 1 s for an origin to remember it.

**Cost.** A viewer can read the list at an origin's `/v1/memory`.

**Limit.** A revocation that precedes the return of the only origin with the list must be repeated; `token list` then shows the tokens. Releases before 0.3.0 recorded
no issuer, so only their ID or `keys retire` ends their tokens.

**Test.** `restoration::revocation_reaches_a_token_that_was_issued_after_the_backup` in crates/xorcast-control.
