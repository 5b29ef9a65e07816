# After a restore, caches stayed 62% empty although no phone had enrolled

State: fixed

An independent model tester (restore) restored a backup, raised `typical_quota_bytes` from 3 MB to 10 MB, and then enrolled the first phone. It stored 3.8 MB.

**Cause.** [The fix that keeps the layouts](restore-changes-layouts.md) also applied the limit on downloads between matches.

**Fix.** If the quota is raised before a phone enrols, the allocation is the optimum with the restored versions' layouts.

**Failed attempt.** Lifting the limit for every change made phones whose enrolments were lost download 32% of their quota after a repeated takedown, instead of nothing.

**Cost.** After a restore, changes of the catalog and the forecast keep the limit even if no phone has ever enrolled: the state is the same as when all enrolments are lost.

**Test.** `restoration::only_a_larger_quota_lifts_the_download_limit_after_a_restore_without_phones` in crates/xorcast-control.
