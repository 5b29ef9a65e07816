# `clip segment` made an old clip count as the newest

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. An app that sorts by `publication_index` showed the clip first.

**Cause.** The index was the content ID, and new segments need a new one.

**Fix.** The catalog stores the first content ID of each clip's latest version, and the listing carries it. A store or a phone's listing of 0.3.0 gets the current content ID, so an upgrade changes no index.

**Cost.** 1 to 5 bytes per clip in the replicated state and in the listing. Both formats are new in 0.4.0 anyway.

**Tests.** `segmented_clip_keeps_its_order_of_publication` (system) failed without the fix. `format_versions_are_pinned_and_version_1_is_converted` (xorcast-phone) reads a listing of 0.3.0.
