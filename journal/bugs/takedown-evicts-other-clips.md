# Takedowns make a phone with a large quota evict other clips

State: fixed

An independent model tester (operator) took down 6 of 20 clips. A phone that stored all of them whole then deleted 22% of each other clip.

**Cause.** The share that the download limit leaves empty on a typical phone applied to the smaller of a phone's quota and the remaining catalog.

**Partial fix.** That bound now scales with a quota above the typical one. Such a phone can download new clips sooner.

**Remainder.** A phone still evicts if the removed clips took a smaller share of its quota than of the typical one. With `multicast`, a takedown of the 10 most popular of 600 clips evicts 66% of the other pieces at four times the typical quota.

**Rejected without a trial.** Leaving the same bytes empty on every large phone would exceed its download limit. A full fix needs assignments that depend on each phone's records.

**Final fix.** The text above describes 0.4.0. [The allocation has no history](../allocation-without-history.md) and leaves no storage empty, and a phone evicts only for space.

**Tests.** `takedown_of_whole_clips_evicts_no_other_clip_from_a_phone_with_a_large_quota` (placement) failed without the fix.
