# An outdated origin that returns during a match revives a replaced cap

State: open

An independent model tester (restore) found this regression of [the safe merge](bug-live-merge-breaks-deadlines.md). The backup had an `origin_mbit_s` of 10000. Origin 1 remembered 20000,
and origin 0 the later 9000. When origin 0 and then origin 1 returned in `live`, the cluster committed 20000.

**Cause.** The merge that omits the lower cap keeps the backup's `settings_revision`. The outdated revision outranks that, and a higher cap counts as safe.

**Not tried.** Recording the omitted revision. A higher `settings_revision` alone would also drop the second origin's own move.

**Workaround.** Start the origins before the phase becomes `live`.

**Test.** `safe_changes_omit_a_cap_that_an_omitted_revision_has_replaced` (xorcast-net) is expected to fail.
