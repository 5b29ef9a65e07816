# A refused `config add-cell` made a later one do nothing

State: fixed

It was a lead of an independent model tester.

**Cause.** Every failure left the file `pending-cell-count`. Once another command had raised `cell_count` to that number, the next `add-cell` took
itself for a repetition.

**Fix.** After a definite failure, the command reads the committed configuration, and removes the file if the cell is absent. It keeps the file if the outcome is unknown.

**Test.** `operations::repeated_commands::refused_cell_addition_does_not_count_as_unfinished`.
