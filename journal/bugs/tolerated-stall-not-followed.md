# Running phones ignored a changed `tolerated_stall_s`

State: fixed

Found by reading. Until its restart, a phone judged a stall by the value that it had started with, while the coordinator reserved time for the new one.

## Cause

`Phone::set_venue` did not copy the value.

## Fix

It does.

## Test

`requests::changed_tolerated_stall_decides_whether_a_stall_is_a_suspension` in `xorcast-phone-core`, which fails without the fix.
