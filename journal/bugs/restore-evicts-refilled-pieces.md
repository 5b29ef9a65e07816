# After a restore, phones delete the pieces that they have stored since the backup

State: fixed

An independent model tester (operator) found it. Its variant without a catalog change is a consequence of [continuing limited allocations](limited-allocation-not-continued.md); before that, the caches were never refilled.

**Symptom.** Ten of 20 clips are taken down, a backup follows, and five matches refill the caches. After the restore, every phone deletes 42% of its cache, which takes five more matches to refill. No request was late or wrong.

**Cause.** The restore brings back the backup's amounts, its empty share of the quota and its download ledger, so stored pieces count as downloads. `adopt_layouts` takes an origin's amounts only without enrolled phones, and an origin renews them only after a write or a new layout.

**Rejected without a trial.** Adopting the remembered amounts: they can be older than the backup's, and lack the empty share, so phones would evict or exceed the download limit in other restores. Keeping the surplus on phones: the next allocation would still start from the backup's amounts. A fix needs origins that remember each allocation whole, or amounts derived from the phones' reports, as does [the related bug](restore-adopts-layouts-of-lost-catalog.md).

**Final fix.** The text above describes 0.4.0. [The allocation has no history](../allocation-without-history.md), so a backup has no empty share, and a phone evicts only for space.

**Tests.** `smaller_assignment_evicts_nothing_while_the_cache_fits_the_quota` (phone-core) and `first_allocation_after_a_takedown_fills_the_quota` (control).
