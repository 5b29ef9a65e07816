# A rotation renews the tokens of a revoked issuer

State: open

An independent model tester (operator) found it on real processes. A key rotation renews connected phones' tokens from 0.3.0 for up to 30 days, even if their issuer is revoked.

**Cause.** Those tokens name no issuer, and `send_config` renews every connected phone's.

**Failed attempt.** e5b0aad recorded the listed `phone-issuer` tokens at the upgrade, and renewed no token without a `group_id` once one of them was revoked. The finder's script passed.
An independent model tester (placement) then revoked an unused issuer, or only the operator token that had created it. A later rotation and `keys retire` locked out every phone with a token from 0.3.0, and no command warned.
That takes no leak and affects the whole crowd, so the change was undone.

**Left to try.** The operator would have to state at the rotation that tokens have leaked, or `keys retire` would have to refuse while connected phones' tokens are not renewed.

**Test.** `rotation_renews_no_phone_token_of_a_revoked_issuer` (system) is expected to fail.
