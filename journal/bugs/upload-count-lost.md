# A crash lost the upload count

State: fixed

An independent model tester (phone) killed a sharing phone without an upload budget, and it restarted without its count. With a budget, a crash lost the last
seconds, so the phone could exceed the budget.

## Cause

The count was saved periodically only while a budget was set, and always after its frames had left.

## Fix

A changed count is synced every second in any case. With a budget, it is also written before each transmission. That write is not synced, so it survives a crash
of the app, but not of the system.

## Cost

A sharing phone syncs one small file a second, and with a budget writes it once per order.

## Test

`phone::storage_recovery::upload_count_survives_a_crash_with_and_without_a_budget`.
