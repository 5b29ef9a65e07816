# Origins deleted a published clip against a stale catalog

State: fixed

Found by an independent model tester (storage). With the origins cut off from the replicas during a publication and for the retention time,
both deleted the clip.

**Cause.** The collector compared the store with the last catalog, whatever its age, and measured the retention time on the local clock.

**Fix.** Each catalog carries the time of its request, and the read is linearizable. The retention time runs from one such time to another, so
a deletion needs a majority's answer from after its end. A catalog that was requested before an upload says nothing about it. An interval of
10 minutes without a catalog restarts the time, because the clip can have been published and replaced in it.

**Cost.** Deletions come later after an outage.

**Tests.** `partitions::clip_is_deleted_only_after_a_current_catalog_omits_it` in crates/xorcast-origin fails without the fix. A unit test in
collector.rs covers the interval. The tester's script passes with and without its trigger.
