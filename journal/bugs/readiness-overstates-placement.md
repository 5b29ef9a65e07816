# `readiness` said 100% beside unused quota or unplaced clips, and used the expected supply

State: fixed

An independent model tester took down six highlights: caches kept 64% of their pieces, and `readiness` said 100%. The tutorial printed 100% too, although two of its three clips are on no phone.

**Cause.** The percentage was relative to assignments that the download limit had shortened, and ignored clips without an entry. Rebuildable clips were counted by their expected supply, whereas admission uses a lower estimate.

**Fix.** See [the allocation's design](../allocation-without-history.md#readiness).

**Tests.** `first_allocation_after_a_takedown_fills_the_quota`, `progress_counts_the_clips_that_no_phone_has_recorded` and `clip_is_not_rebuildable_if_only_the_expected_supply_of_unequal_caches_suffices` (control), and `placement_is_not_100_percent_beside_an_unplaced_clip_or_an_outdated_allocation` (xorcast).
