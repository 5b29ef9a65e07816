# A later restore applies a setting that a merge had omitted

State: open

An independent model tester (restore) found this regression of [the safe merge](bug-live-merge-breaks-deadlines.md). A merge in `live` omitted a cap of 3000. After the match,
`config set origin_mbit_s=10000` confirmed the present value, but the entry in `status` stayed. The restore of a current backup then silently committed 3000.

**Cause.** An unchanged `PUT /v1/config` keeps `settings_revision`, so the origins' `superseded-cluster.toml` still outranks it.

**Not tried.** Giving an unchanged configuration a new revision while an origin reports omitted changes.

**Workaround.** Change any setting to another value, which clears the entry in `status`.

**Test.** `operations::config_merges::restore_keeps_a_cap_that_a_command_has_confirmed_without_a_change` is expected to fail.
