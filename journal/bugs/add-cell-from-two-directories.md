# Overlapping `add-cell` commands from two directories both succeeded, and added one cell

State: fixed

An independent model tester (operator) ran them 3 s apart, while a stopped origin delayed each commit.

**Cause.** The second commit conflicted. Its retry equalled the committed configuration, which a replica confirms.

**Fix.** `add-cell` sends `?is_exclusive=true`, with which only its own idempotency key confirms that configuration. After status 409 it removes `pending-cell-count`, so a repetition adds a cell.

**Limit.** The repetition of an interrupted `add-cell` cannot tell its earlier request's cell from another command's.

**Test.** `operations::lost_operations::concurrent_commands_from_two_directories_add_one_cell_per_success`. The tester's script passes with and without its trigger.
