# A running phone never downloaded damaged pieces again

State: fixed

An independent model tester (phone) damaged a phone's cache. The phone retracted the pieces, reported a complete fill, and downloaded them only after a restart.

## Cause

Only a new assignment planned repairs, and neither damage nor the end of a match caused one.

## Fix

A retraction marks a repair as due. Outside a live match, which the listing's summary tells, the phone then enrols again. Damage in a version that awaits its
eviction is ignored.

## Cost

One enrolment per repair.

## Test

`phone::storage_recovery::running_phone_downloads_damaged_pieces_again_outside_a_match`, with damage before and during a match. Two tests that wait for a
retraction now forbid the fill, because the repair would end that state. `damage_in_a_version_that_awaits_its_eviction_is_ignored` is in `xorcast-phone-core`.
