# A changing crowd unbalances the placement

State: open

An independent model tester (operator) replaced 12 of a cell's 40 phones after each match. From the fifth on, 3 or 4 of 20 clips were rebuildable at the tolerated refusals; with the same crowd, all 20.

**Cause.** Absent phones keep their roles. Pieces are balanced only within a block of consecutive roles, and the attending roles become a sparse sample of several blocks.

**Rejected without a trial.** Reusing the roles of phones that are not expected. When a period begins, no phone is expected, so new phones would duplicate the pieces of those that return later. A fix also needs a new command, because a stored log must assign the same roles.

**Test.** `full_cell_keeps_its_redundancy_when_new_phones_replace_absent_ones` (control), expected to fail.
