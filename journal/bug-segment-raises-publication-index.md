# `clip segment` makes an old clip count as the newest

State: open

This was a lead of an independent model tester, which a model developer reproduced. An app that sorts by `publication_index` shows the clip first.

**Cause.** The index is the content ID, and new segments need a new one.

**Options.** No fix was built. It needs a field in the replicated catalog and in the listing that phones store, so both formats need a migration.

**Test.** `segmented_clip_keeps_its_order_of_publication` (system) is expected to fail.
