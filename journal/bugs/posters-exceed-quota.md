# Posters exceeded the quota

State: fixed

An independent model tester (phone) found more bytes in a phone's directory than its quota allowed.

## Cause

The posters of clips that were published during a match, and those beyond a small quota, were stored regardless.

## Fix

Posters get what the cache leaves of the quota, and are deleted when the cache needs it or the quota shrinks. A poster that does not fit is served without being
stored.

## Cost

A poster that does not fit is fetched at each read, and is not available offline.

## Test

`phone::posters::posters_stay_within_the_quota_during_a_match_and_after_it_shrinks`.
