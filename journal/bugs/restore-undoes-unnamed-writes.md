# `status` does not name the posters, titles and other writes that a restore undoes

State: fixed

An independent model tester (operator) replaced a poster and a title and ran `peering off` after a backup. After the documented restore, the old poster was served and peering was on, and nothing had told the operator.
The forecast and the seat map return in the same way.

**Cause.** Of the catalog, origins remember only the videos' encoding hashes. The manual and the remedy of `status` listed only takedowns, replacements, publications and revocations as writes to repeat.

**Changed so far.** Both now list every kind. To name each lost write, origins would have to remember it; that was not tried.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. It undoes none of these writes. For an older backup, the command compares the two states and lists every difference before it writes.

**Test.** In `operations::archives` (system), `restore_keeps_every_confirmed_write` and `older_backup_needs_an_option_and_names_every_lost_write`.
