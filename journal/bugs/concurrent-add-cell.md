# Two concurrent `add-cell` commands added one cell, and one failed without a cause

State: fixed

A model developer reproduced this lead on real processes. The error was "No such file or directory".

**Cause.** In one directory, both committed the same cell count, and both removed `pending-cell-count`.

**Fix.** `add-cell` takes the directory's lock, as `keys` does. Commands in different directories have [their own fix](add-cell-from-two-directories.md).

**Test.** `operations::lost_operations::concurrent_commands_add_one_cell_each` failed without the fix.
