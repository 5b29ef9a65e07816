# `status` does not name the posters, titles and other writes that a restore undoes

State: open

An independent model tester (operator) replaced a poster and a title and ran `peering off` after a backup. After the documented restore, the old poster was served and peering was on, and nothing had told the operator.
The forecast and the seat map return in the same way.

**Cause.** Of the catalog, origins remember only the videos' encoding hashes. The manual and the remedy of `status` listed only takedowns, replacements, publications and revocations as writes to repeat.

**Changed so far.** Both now list every kind. To name each lost write, origins would have to remember it; that was not tried.

**Test.** `status_names_a_clip_whose_title_a_restore_has_lost` (system) is expected to fail.
