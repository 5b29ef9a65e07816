# A second restore named the wrong takedowns

State: fixed

An independent model tester (operator) restored the wrong backup, did not confirm, and restored the right one. `status` omitted a revived
clip, and said to take down one that had never been taken down. After a start on empty directories, it named every clip.

**Cause.** The origins replaced their record with the catalog of the discarded attempt. The comparison also counted a clip of which only
retained files remained as taken down.

**Fix.** Until the operator decides on a lost change or sets the phase, the origins' record shows the catalog with that change. A clip with
retained files is never named as taken down.

**Cost.** The state stores the files of each lost change. If the only origin with the latest record is down during the discarded attempt,
the other origin's newer record takes precedence in the second restore: its files are still kept, but its last changes are not named.

**Test.** `operations::restores::discarded_attempts_do_not_change_what_a_later_restore_names` failed without the fix. The tester's script passes in
both variants, and without its trigger.
