# Repeating a lost `keys retire` discarded deferred settings

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. A restore lost a retirement and a lower cap, and the origins returned in `live`.
`status` listed the cap as [deferred](../deferred-merge.md), and asked for `keys retire`. After that command, the cap never returned.

**Cause.** Every write of the configuration ranked its settings as the operator's latest, even if it changed only the keys.

**Fix.** A change of only the keys keeps the `settings_revision` of a merge. A `keys` command that changes nothing in such a revision sends no write.

**Cost.** None measured.

**Test.** `operations::config_merges::repetition_of_a_lost_retirement_keeps_the_deferred_settings` (system) failed without the fix.
