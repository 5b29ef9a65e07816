# A final refusal had a retry time

State: fixed

Found by reading. The `refused` event had `retry_after_ms` also for `unknown_clip` and `closed`, which the library reports without one.
The gateway's response for `closed` had a `Retry-After` too.

## Cause

The event copied the refusal's field instead of using `RequestError::get_retry_delay`.

## Fix

The field and the header are absent if a retry would be refused too.

## Cost

A program that reads `retry_after_ms` of every refusal must allow for its absence.

## Test

`refusal_has_a_retry_time_only_if_a_retry_can_succeed` in `xorcast-phone/tests/console.rs`, and `refusal_by_a_closed_venue_has_no_retry_after`.
