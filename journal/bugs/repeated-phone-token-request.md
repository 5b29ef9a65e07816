# A repeated request issues a second phone token

State: fixed

An independent model tester (clients) found it on real processes. `POST /v1/tokens` for a phone issued a token with another ID when it was repeated with the same `Idempotency-Key`, and revoking one left the other valid.

**Cause.** `issue_token` derived the ID from `write_id` only for staff scopes. Its purpose had been to avoid a second entry in `token list`, which has no phone tokens.

**Fix.** Every scope derives it. `write_id` covers the issuer, the key and the body, so other requests still get other IDs. The attempts' expiries differ for [another cause](repeated-token-request-extends-expiry.md).

**Cost.** None.

**Test.** `revocation_covers_every_attempt_of_a_phone_token_request_and_no_other_request` failed without the fix.
