# A phone whose disk was briefly full lost its renewed token

State: fixed

An independent model tester (clients) filled a phone's disk during a key rotation, and freed it. After `keys retire` and a restart, the phone was locked out.
Its listing was not stored either.

## Cause

The token counted as stored before its write, and a failed write of the token or the listing was repeated only at the next change.

## Fix

Both are repeated every 5 s until they succeed.

## Test

`phone::storage_recovery::failed_writes_of_the_token_and_the_listing_are_repeated`.
