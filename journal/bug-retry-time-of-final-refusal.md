# A final refusal had a retry time

State: fixed

Found by reading. The `refused` event had `retry_after_ms` also for `unknown_clip` and `closed`, which the library reports without one.

## Cause

The event copied the refusal's field instead of using `RequestError::get_retry_delay`.

## Fix

The field is absent if a retry would be refused too.

## Cost

A program that reads `retry_after_ms` of every refusal must allow for its absence.

## Test

`refusal_has_a_retry_time_only_if_a_retry_can_succeed` in `xorcast-phone/tests/console.rs`.
