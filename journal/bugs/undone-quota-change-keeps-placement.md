# Undoing a mistaken `typical_quota_bytes` leaves clips unrebuildable for several matches

State: fixed

An independent model tester (operator) set the value ten times too high after a match, and corrected it. Of 20 rebuildable clips, 6 remained, and all were back only after three matches.
A mistaken doubling left 17. This is a regression of [another fix](raised-typical-quota-evicts-pieces.md); 0.3.0 recovers at once. `readiness` shows the true figures.

**Cause.** The mistake makes phones store the top clips whole, outside the download limit. `convert_to_quota` takes that as the stored state, and the correction is subject to the limit.

**No fix was tried.** Exempting a lower quota from the limit contradicts `correcting_the_typical_quota_keeps_caches_full_within_the_download_limit`. Telling a correction from a change
needs the allocation from before the mistake in the replicated state. The other fix stays, because without it a correct increase makes phones delete 42% of their pieces.

**Final fix.** The text above describes 0.4.0. [The allocation has no history](../allocation-without-history.md) and no download limit, so the correction restores the first allocation.

**Tests.** `undoing_a_change_of_the_typical_quota_restores_the_stored_clips` (placement) failed without the fix.
