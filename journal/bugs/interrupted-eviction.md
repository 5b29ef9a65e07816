# A cache stayed above its quota after an interrupted eviction

State: fixed

An independent model tester (clients) killed a phone during an eviction. After the restart, its cache stayed above the quota.

## Cause

An eviction commits the index before it releases the unused slots. Only a later write finished that, and a phone that has shrunk downloads nothing.

## Fix

A phone that starts with unused slots compacts its cache, and retries a failed compaction every 30 s.

## Test

`phone::storage_recovery::interrupted_eviction_is_finished_at_the_next_start`. The retry has no test.
