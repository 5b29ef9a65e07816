# After a restore, a 1% larger quota lifts the limit on downloads

State: fixed

An independent model tester (restore) took a backup before the first enrolment, let phones fill, raised `typical_quota_bytes` by 1% and reversed the forecast.
After a restore and an immediate repetition of the forecast, the phones downloaded 53% of their quota, although the limit is 20%.
Before [the fix for the first fill](restore-limits-first-fill.md), they downloaded 1%.

**Cause.** While the state had no enrolled phone, `create_allocation_job` ignored the previous allocation after any increase of the quota. The restore had lost
the enrolments, so the first allocation with the origins' configuration was the unconstrained optimum.

**Fix.** That allocation starts from the previous one, and only the quota's increase is added to its limit.

**Cost.** If no phone had enrolled, a moderate increase with a new forecast no longer reaches the optimum before the next match.

**Test.** `restoration::slightly_larger_quota_keeps_the_download_limit_after_a_restore_without_phones` in crates/xorcast-control failed without the fix.

The download limit and these tests [have since been removed](../allocation-without-history.md).
