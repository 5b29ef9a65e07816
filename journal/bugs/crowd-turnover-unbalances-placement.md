# A changing crowd reduces the redundancy of a cell

State: fixed

**Fix.** A new phone takes the lowest role whose phones missed the last match ([role reuse](../role-reuse.md)). The test below now passes. The rest of this file describes release 0.4.0.

An independent model tester (operator) replaced 12 of a cell's 40 phones after each match, on real processes. From the fifth match on, 3 or 4 of 20 clips were rebuildable at the tolerated refusals; with the same crowd, all 20.
The cell stored about 5.3 copies of the catalog. Refusals and the origin's load were not measured.

**Cause.** Absent phones keep their roles, and `enrol_phone` gives the lowest role that no phone has. Pieces are balanced only within a block of consecutive roles, and the attending roles become a sparse sample of several blocks.

**Rejected without a trial.** Reusing the roles of phones that are not expected. When a period begins, no phone is expected, so new phones would duplicate the pieces of those that return later. A fix also needs a new command, because a stored log must assign the same roles.

**Test.** `full_cell_keeps_its_redundancy_when_new_phones_replace_absent_ones` (xorcast-control) is expected to fail. With 5.5 copies, its worst of eight matches has a quarter of the clips or fewer, and its control has all 20.
With 6.8 copies, the worst has 19. An earlier version had a bus at scale 50, for which the allocation is unequal and the control fails too.
