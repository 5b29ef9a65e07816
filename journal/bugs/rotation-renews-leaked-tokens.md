# A rotation renews the tokens of a revoked issuer

State: fixed

An independent model tester (operator) found it on real processes. A key rotation renews connected phones' tokens from 0.3.0 for up to 30 days, even if their issuer is revoked.

**Cause.** Those tokens name no issuer, and `send_config` renews every connected phone's.

**Failed attempt.** e5b0aad recorded the listed `phone-issuer` tokens at the upgrade, and renewed no token without a `group_id` once one of them was revoked. The finder's script passed.
An independent model tester (placement) then revoked an unused issuer, or only the operator token that had created it. A later rotation and `keys retire` locked out every phone with a token from 0.3.0, and no command warned.
That takes no leak and affects the whole crowd, so the change was undone.

**Fix.** Only the operator knows whether a token has leaked, so the commands ask. Revoking a token that can have issued such tokens suspends their renewal.
That is any ID but those of other scopes and of later requests. `keys retire` then refuses, and names the number of phones and both ways on:
`keys renew-old-tokens`, or `--invalidate-old-tokens`. Without such a revocation, a rotation renews them as before.

**Tests.** `rotation_renews_the_phone_tokens_of_a_possibly_revoked_issuer_only_on_request` (system) extends the expected failure.
