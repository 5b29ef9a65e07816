# Requests failed after a deletion of the data directory

State: fixed

An independent model tester (phone) deleted the directory of a running phone. Requests failed until a restart.

## Cause

Requests and the fill failed on the missing path, and the phone's record named pieces that no file held.

## Fix

The phone detects the deletion, creates and locks the directory again, withdraws its consent, and fills an empty cache.

## Test

`phone::storage_recovery::phone_fills_again_without_consent_after_a_deletion_of_its_directory`.
