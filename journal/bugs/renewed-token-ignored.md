# A phone that restarted during a second key rotation used a retired token

State: fixed

An independent model tester (clients) restarted a phone during a second rotation. It fell back to the app's token, whose key was retired. Reading gave the
opposite case: an expired renewal replaced a valid token.

## Cause

`select_token` took the stored renewal only if the newest key had signed it, and ignored its expiry.

## Fix

Of two tokens with one ID, it prefers the one under a trusted key, then the unexpired one, then the one under the newest key.
The expiry check [depended on the phone's clock](fast-clock-discards-renewal.md), so a replica now makes it.

## Test

The test in `xorcast-phone/src/driver/configuration.rs`, and `expired_renewal_does_not_replace_a_valid_token` in `xorcast/tests/system/phone/storage_recovery.rs`.
