# A used origin reverted the edited settings of an empty cluster

State: fixed

A model developer reproduced this lead on real processes. `cluster.toml` got `revision = 0` and another `bus_mbit_s`, which the origins' start undid.

**Cause.** The origins' revision was higher, and replaced every setting.

**Fix.** In [the merge of revisions](restored-cell-reverts-configuration.md), a file whose comment names a higher revision than its `revision` keeps its settings.

**Limit.** The origin's settings still replace those of a file without that comment, or of a file that was older than the origin's revision.

**Test.** `operations::lost_operations::empty_cluster_keeps_the_edits_of_a_file_whose_revision_is_reset` failed without the fix.
