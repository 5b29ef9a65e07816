# A restore that adds a lost cell reverts the later configuration of stopped origins

State: fixed

An independent model tester (restore) restored a backup from before an `add-cell` without origins, set `origin_mbit_s` to 12000, installed that `cluster.toml`
on the servers, and set 13000. After the restore of a backup with the cell, again without origins, every server had 12000, and `status` showed no problem.
Before [the fix that keeps the cell](second-restore-drops-cell.md), the setting survived, but the cell was lost.

**Cause.** Revisions were ordered only by number, and a new history's start at the Unix time. So the revision that `xorcast restore` derived from an outdated file superseded
the origins', from which it did not descend. Any `config set` after a restore without origins did the same to a lost [setting, move](change-after-restore-drops-lost-settings.md) or [retirement](config-change-erases-retirement.md).

**Fix.** A revision that no operator has committed names, in a comment, the revision whose settings it has. One merge (config_merge.rs) keeps the later settings as a whole, all cells and origins,
and the later generation of keys. It replaces `add_lost_cells` in `xorcast restore` and where the replicas read an origin. An origin keeps the changes that a revision lacks in
`superseded-cluster.toml` before it adopts that. One whose own move was lost keeps its revision until the merge, because it would exit.

**Rejected.** The file's revision plus one can be the number of the origins' revision, and they would exit. An origin that always waits for the merge can [block rollouts](lost-cell-blocks-rollouts.md).

**Failed attempt.** A revision for each setting [reverted confirmed settings, and broke the way back to 0.3.0](setting-merge-reverts-settings.md).

**Cost.** The merge restarts the servers in turn when the origin returns. During a match it [leaves out unsafe changes](live-merge-breaks-deadlines.md). The Raft command `MergeConfig` is new.

**Limit.** The higher revision still decides the replicas' addresses.

**Test.** `operations::lost_operations::restore_that_adds_a_lost_cell_keeps_the_later_configuration_of_stopped_origins` failed without the fix, on real processes.
