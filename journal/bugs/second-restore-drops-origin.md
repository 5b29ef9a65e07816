# A restore dropped an origin of its backup, after the restore of an earlier one

State: fixed

A model developer reproduced this lead on real processes. The first restore lost the addition of an origin, and a change followed it.

**Cause.** That later revision replaced the second backup's, and only lost cells were added to it.

**Fix.** [The merge of revisions](restored-cell-reverts-configuration.md) keeps every origin.

**Test.** `operations::lost_operations::restore_keeps_an_origin_that_the_restore_of_an_earlier_backup_has_lost` failed without the fix.
