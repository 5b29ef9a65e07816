# An outdated origin that returns during a match revives a replaced cap

State: fixed

An independent model tester (restore) found this regression of [the safe merge](live-merge-breaks-deadlines.md). The backup had an `origin_mbit_s` of 10000. Origin 1 remembered 20000,
and origin 0 the later 9000. When origin 0 and then origin 1 returned in `live`, the cluster committed 20000.

**Cause.** The merge that omits the lower cap keeps the backup's `settings_revision`. The outdated revision outranks that, and a higher cap counts as safe.

**Fix.** During a match, no rate changes, [unless deferring it could stop a radio](outdated-origin-stops-moved-radio.md). [The deferred merge](../deferred-merge.md) then reads every origin that has returned, and applies the last settings.

**Rejected.** Recording the omitted revision does not help if the outdated origin returns first.

**Cost.** A lost increase of a rate also waits for the end of the match, unless the operator repeats it.

**Tests.** `safe_changes_omit_a_cap_that_an_omitted_revision_has_replaced` (xorcast-net) and, on real processes,
`operations::config_merges::merge_after_the_match_applies_only_the_last_settings` failed without the fix.
