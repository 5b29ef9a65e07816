# A top-up deletes a clip that was published earlier in the same match

State: fixed

An independent model tester (core) found it.

**Symptom.** In `live`, three unpopular clips were replaced, and became rebuildable. After another publication, one of them fell from a stored fraction of 0.117 to 0.

**Cause.** The amount from which a cell can rebuild a clip is a minimum only for versions that the previous allocation lacks. In the next top-up, the clip's optimum is 0, so its whole amount counts as surplus.

**Failed attempt.** The minimum held for every version that was published during the match, and all three clips kept 0.117. An independent model tester (placement) showed that these minimums accumulate
[beyond the quota](top-ups-overcommit-quota.md), so that phones scale every clip down. That is worse than this bug, so the change was undone. With 60 phones, 40 clips and a quota of 6.3 clips:

| Clips published in the match | Allocated quotas with the attempt | Without it | Rebuildable at the tolerated sharer loss with the attempt | Without it |
| --- | --- | --- | --- | --- |
| 30 | 1.11 | 1.03 | 0 of 70 | 23 of 70 |
| 70 | 1.75 | 1.12 | 0 of 110 | 0 of 110 |

A fix must drop the minimums of the least popular clips when they do not all fit.

**Final fix.** The text above describes 0.4.0. [The allocation has no history](../allocation-without-history.md). Every clip of the match has its minimum in each top-up, most popular first, within half of the quota.

**Tests.** `later_top_ups_keep_an_unpopular_clip_of_the_same_match_rebuildable` (placement) failed without the fix.
