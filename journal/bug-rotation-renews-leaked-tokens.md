# A rotation renews the tokens of a revoked issuer

State: open

An independent model tester (operator) found it on real processes. A key rotation renewed connected phones' tokens from 0.3.0 for up to 30 days, even if their issuer was revoked.

**Cause.** Those tokens name no issuer, and `send_config` renewed every connected phone's.

**Partial fix.** The upgrade records the IDs of the listed `phone-issuer` tokens. Once the phone tokens of one of them are revoked, a rotation renews no token without a `group_id`, so `keys retire` ends them all. The tester's script passes.

**Cost.** After such a revocation, honest phones with a token from before 0.4.0 need a new one before `keys retire`, like phones that do not connect. The state of format version 4 has one more field, `legacy_issuer_ids`.

**What remains.** The phone tokens of a revoked operator token, or of an issuer that was unlisted at the upgrade, are still renewed. The state is the same whether or not that token has issued any.

**Rejected.** Counting operator tokens as issuers would make the routine replacement of one end the renewal for every phone.

**Tests.** `revocation_of_a_legacy_issuer_ends_the_renewal_of_only_the_tokens_without_a_group` fails if every token is renewed, and `tokens_without_a_group_are_renewed_after_other_revocations` guards the ordinary rotation.
`phone_token_of_a_revoked_legacy_operator_is_not_renewed` is expected to fail.
