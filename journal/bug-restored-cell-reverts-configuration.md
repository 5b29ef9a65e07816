# A restore that adds a lost cell reverts the later configuration of stopped origins

State: fixed

An independent model tester (restore) restored a backup from before an `add-cell` without origins, set `origin_mbit_s` to 12000, installed that `cluster.toml`
on the servers, and set 13000. After the restore of a backup with the cell, again without origins, every server had 12000, and `status` showed no problem.
Before [the fix that keeps the cell](bug-second-restore-drops-cell.md), the setting survived, but the cell was lost.

**Cause.** Revisions were ordered only by number, and a new history's start at the Unix time. So the revision that `xorcast restore` derived from an outdated file superseded
the origins', from which it did not descend. Any `config set` after a restore without origins did the same to a lost setting, move or [retirement](bug-config-change-erases-retirement.md).

**Fix.** `[setting_revisions]` in `cluster.toml` has the revision of each setting's last change. One merge (config_merge.rs) keeps the later value of each setting, all cells and origins,
and the later generation of keys. It replaces `add_lost_cells` in `xorcast restore` and where the replicas read an origin. An origin keeps the changes that a revision lacks in
`superseded-cluster.toml` before it adopts that. One whose own move was lost keeps its revision until the merge, because it would exit.

**Rejected.** The file's revision plus one can be the number of the origins' revision, and they would exit. An origin that always waits for the merge can [block rollouts](bug-lost-cell-blocks-rollouts.md).

**Failed attempt.** With that table in every `GET /v1/config`, a client no longer read the text that it had written. Only a query parameter adds it.

**Cost.** The merge restarts the servers in turn when the origin returns. Like the adoption of an origin's later revision, it does not wait for the end of a match, even if it lowers a rate.
Earlier builds cannot parse a `cluster.toml` with the new table. The Raft command `MergeConfig` is new.

**Limits.** The higher revision still decides the replicas' addresses, settings that an earlier build changed, and all settings if their combination is invalid, which the replica logs.

**Tests.** In `operations::lost_operations`, `restore_that_adds_a_lost_cell_keeps_the_later_configuration_of_stopped_origins` and
`change_after_a_restore_keeps_the_move_and_the_setting_that_a_stopped_origin_remembers` failed without the fix, on real processes.
