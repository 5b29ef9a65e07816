# A restore that adds a lost cell reverts the later configuration of stopped origins

State: open

An independent model tester (restore) restored a backup from before an `add-cell` without origins, set `origin_mbit_s` to 12000, installed that `cluster.toml`
on the servers, and set 13000. After the restore of a backup with the cell, again without origins, every server had 12000, and `status` showed no problem.
Before [the fix that keeps the cell](bug-second-restore-drops-cell.md), the setting survived, but the cell was lost.

**Cause.** `restore_backup` calls `add_lost_cells` on the replica's outdated file, with the Unix time as the revision. That supersedes the origins' later revisions.
By the code, a move or a `keys retire` is lost in the same way; that was not run.

**Fix.** None was attempted. Left to try: compare a returning origin's revision with that of the file to which the restore added the cells, and add them to the later one.

**Test.** `operations::lost_operations::restore_that_adds_a_lost_cell_keeps_the_later_configuration_of_stopped_origins` is expected to fail.
