# After a restore, a token that a late origin remembered survived the revocation of its issuer

State: fixed

An independent model tester (operator) restored a backup without origins, revoked a token, and then started the origins. An operator token that it had issued since the backup was listed as valid, and took a clip down.

**Cause.** A revocation walks the tree once, and the merge of an origin's memory added tokens without looking at their issuers.

**Fix.** The new command `MergeTokens` precedes the merge, and revokes each unknown token whose issuer was already revoked, with its descendants. Phone tokens follow the issuer's `--keep-phone-tokens`.

**Failed attempt.** Doing that within `MergeOriginMemory` changed the effect of a stored command, as `stored_log_replays_to_the_stored_state` showed.

The first version also kept every known token, and revoked the returning origins' own. An independent model tester (restore) found both; the two `late_revocation_…` tests for them failed with it.

**Rejected.** Revoking every child of a revoked token would lock out an operator who has replaced a token by its own child. So a revocation that the origin brings does not count,
and a revocation after a restore first records its caller's token.

**Cost.** A remembered origin token stays valid and listed, because an origin can be using it.
[A later fix covers another case](lost-caller-escapes-revocation.md).

**Test.** `remembered_tokens::revocation_before_the_return_of_an_origin_covers_its_tokens_except_the_callers` in xorcast-control and
`operations::repeated_commands::revocation_after_a_restore_covers_the_tokens_of_returning_origins_except_its_caller` failed without the fix. The tester's script passes.
