# A wipe of the wrong directory deleted the user's files

State: fixed

An [independent model tester](../season-walkthrough.md) ran `xorcast phone --wipe --data-directory .` in a directory with `posters/` and `catalog/`. Both were deleted, without output.

**Cause.** `wipe_data` deleted each of the library's file names, and never checked that a phone had used the directory.

**Fix.** It deletes nothing unless the directory has a phone's `settings` or `cluster-id`, and the command then fails.

**Test.** `issuer_revokes_and_erases_and_a_restore_erases_again`.
