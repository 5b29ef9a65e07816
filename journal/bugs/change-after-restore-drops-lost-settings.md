# A change after a restore without origins drops the lost settings that they remember

State: open

An independent model tester (restore) changed a setting after a backup, restored that without origins, and changed another setting. After the origins' return, the first had the backup's value,
and `status` was silent. An origin whose own move was lost exits, and names its address. Keys, cells and added origins are kept.

**Cause.** The operator's revision is later than the origins', and [the merge](restored-cell-reverts-configuration.md) takes its settings as a whole.

**Failed attempt.** A revision for each setting fixed this, except for changes that 0.3.0 had committed. It caused [five regressions](setting-merge-reverts-settings.md), and is undone.
`PUT /v1/config` and `config apply` send a whole file, so the cluster cannot tell a value that the operator has confirmed from one that was overlooked.

**Left to try.** List the differences in `status` without applying them. The origin must then know that the new revision does not descend from its own.
A full fix needs `config set` and `config move` to send the keys that they name, and each revision to carry those keys and the rank of its other settings.
That has not been built: it changes the ranking on which the origins' files and [the deferred merge](../deferred-merge.md) depend.

**Workaround.** Start an origin before the first change, or repeat the lost changes.

**Test.** `operations::lost_operations::change_after_a_restore_keeps_the_setting_that_a_stopped_origin_remembers` and
`change_after_a_restore_keeps_the_move_that_a_stopped_origin_remembers` are expected to fail.
