# The console's last event could deny that the phone shared

State: fixed

An independent model tester (clients) sent several `set_consent` commands at once. The last `consent_changed` event could say that the phone did not share while
it did.

## Cause

Each change was reported when its save ended, and saves end in any order.

## Fix

Each report waits for the previous one.

## Test

`consent_events_have_the_order_of_their_commands` in `xorcast-phone/tests/console.rs`.
