# A phone with a fast clock discarded its renewed token

State: fixed

An independent model tester (operator) set a phone's clock 31 days ahead. The phone stayed connected through a rotation, and `keys retire` locked it out.
This was a regression from [the fix of the token's selection](renewed-token-ignored.md), and 0.3.0 does not have it.

## Cause

`select_token` judged expiry by the phone's clock. A renewal lasts at most 30 days, so it looked expired while the app's token did not.

## Fix

The selection uses only the keys. If a replica rejects the renewal as expired, the phone returns to the app's token, provided that its key is still trusted.

Rejected: to ignore the clock only for a replica's message. A phone that is stopped during the retirement would then start with the retired token.

## Cost

A phone whose renewal has expired makes one more connection attempt.

## Test

`phones_with_fast_clocks_keep_their_renewed_tokens` in `xorcast/tests/system/operations/renewal.rs`, and `expired_renewal_does_not_replace_a_valid_token`
in `xorcast/tests/system/phone/storage_recovery.rs`.
