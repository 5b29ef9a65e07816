# Revoking a superseded token hides its phone from `readiness`

State: fixed

An independent model tester (catalog) found it on real processes. `token revoke --file` with a superseded token made `readiness` omit a phone that had not connected since 0.3.0.

**Cause.** A regression of 70a9aae, which recorded the revoked token as the phone's current one. 0.3.0 stored no phone's token, so neither the file nor the state shows whether the phone has another.

**Fix.** That commit is undone, with its unreleased `?phone_id=` of `DELETE /v1/tokens/{token_id}`.

**Cost.** [`readiness` counts a revoked offline phone](readiness-counts-phone-revoked-after-upgrade.md) after `token revoke --file` too, as 0.3.0 did.

**Test.** The system test `readiness_counts_an_offline_phone_after_the_revocation_of_its_unused_token` failed without the fix.
