# After `revision = 0`, a restore of a current backup reverted later settings

State: fixed

An independent model tester (restore) found this regression of [the merge of whole settings](setting-merge-reverts-settings.md). An empty cluster began with a file whose revision had been reset
from 3, and the cap was then lowered from 13000 to 5000. `status` reported an undone change, and the restore of a current backup committed 13000.

**Cause.** The file's comment still gave its settings revision 3, which outranked the change at revision 1.

**Fix.** A change gets a revision above the committed `settings_revision` too.

**Cost.** The first revision after a reset jumps ahead. If a client repeats that first request after a lost response, the answer names the requested revision, not the committed one.

**Test.** `operations::config_merges::restore_keeps_a_setting_that_follows_a_reset_of_the_revision`.
