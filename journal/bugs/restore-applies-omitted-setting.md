# A later restore applies a setting that a merge had omitted

State: fixed

An independent model tester (restore) found this regression of [the safe merge](live-merge-breaks-deadlines.md). A merge in `live` omitted a cap of 3000. After the match,
`config set origin_mbit_s=10000` confirmed the present value, but the entry in `status` stayed. The restore of a current backup then silently committed 3000.

**Cause.** An unchanged `PUT /v1/config` keeps `settings_revision`, so the origins' `superseded-cluster.toml` still outranks it.

**Fix.** The cluster [applies omitted settings after the match](../deferred-merge.md), so none remains for a later restore. Before that, an unchanged write gets a new revision, which outranks them.

**Cost.** The origins restart in turn for that revision.

**Limit.** Before any origin has returned, an unchanged write outranks nothing. It would otherwise [drop every lost setting and move](change-after-restore-drops-lost-settings.md) unseen.

**Tests.** In `operations::config_merges`, `restore_keeps_a_cap_that_a_command_has_confirmed_without_a_change` and `unchanged_write_during_a_match_discards_the_deferred_settings` failed without the fix.
