# After a restore, a 1% larger quota lifts the limit on downloads

State: open

An independent model tester (restore) took a backup before the first enrolment, let phones fill, raised `typical_quota_bytes` by 1% and reversed the forecast.
After a restore and an immediate repetition of the forecast, the phones downloaded 53% of their quota, although the limit is 20%.
Before [the fix for the first fill](bug-restore-limits-first-fill.md), they downloaded 1%.

**Cause.** While the state has no enrolled phone, `create_allocation_job` ignores the previous allocation after any increase of the quota. The restore has lost
the enrolments, so the first allocation with the origins' configuration is the unconstrained optimum.

**Fix.** None was attempted. Left to try: keep the previous allocation, and add only the quota's increase to the limit.

**Test.** `restoration::slightly_larger_quota_keeps_the_download_limit_after_a_restore_without_phones` in crates/xorcast-control is expected to fail.
