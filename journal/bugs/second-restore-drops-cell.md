# A restore dropped a cell of its backup, after the restore of an earlier one

State: fixed

An independent model tester (restore) restored a backup from before an `add-cell` without origins, changed a setting, and then restored a backup with the cell.
Its phones got `Unavailable`. With seats in that cell, `xorcast restore` failed. An empty cluster lost a cell to a used origin in the same way.

**Cause.** Since [an earlier fix](lost-cell-blocks-rollouts.md), the origins' later revision replaced the backup's even if it had fewer cells.

**Fix.** `xorcast restore`, and the merge of a returning origin's memory, create a further revision with the later settings and the backup's cells.

**Cost.** As after `add-cell`, the last simulated radio gets those cells.

**Tests.** In `operations::lost_operations`, `restore_keeps_a_cell_that_the_restore_of_an_earlier_backup_has_lost` failed without the fix.
`origins_that_return_with_a_later_revision_drop_no_cell_of_the_backup` and `empty_cluster_keeps_the_cells_that_the_revision_of_a_used_origin_lacks` cover the merge.
