# Revoking an issuer left its phone tokens valid, and the radio accepted revoked tokens

State: fixed

An independent model's audit of the code found both. A leaked `phone-issuer` could issue unlisted tokens for 10 years, and only `keys rotate` ended them.

## Fix

- A phone token now names a group, whose ID follows from its issuer's. A revocation adds the group of each token that it revokes, unless the operator passes
  `--keep-phone-tokens`. Listing every phone token was rejected without being built: it needs a commit for each. The state keeps an expired issuer's record for as long as its phones' tokens can last.
- The bus server polls each replica's `/v1/revocations` twice a second, refuses a revoked token, and closes its connections. It has no token, so that path needs none.

Cost: a second token format, `xc2.`, beside the first; two IDs for each revocation; and an open endpoint that shows the revoked IDs, which grant nothing.

## What no revocation can reach

Phone tokens of release 0.3.0 name no issuer, and a staff token that was issued before 0.3.0, or since a restored backup, has no record. They end by their own
ID, or by `keys retire`. During a rotation, a token that was forged with the previous key cannot be told from a real one, and is renewed for at most 30 days.

## Tests

`revocations` in crates/xorcast/tests/system, which timed out at its first wait before the fix, and
`revocation_reaches_the_phone_tokens_of_an_expired_issuer` in crates/xorcast-control.
