# An offline play's URL hung beside a paused play of its version

State: fixed

Found by a model tester. The offline play completed in 7 s, but its response stopped at the paused play's prefix for good.

**Cause.** Requests of one version share a URL, and a reader prefers a play to an offline play. It changed its source only after an error, and a play without a booking fetches nothing and never fails.

**Fix.** A reader that waits for a play without a booking changes to a whole copy or an offline play as soon as one exists. A lower rank for such plays would not have helped a reader that began during the first 5 s of the pause.

**Cost.** None measurable: a reader that has its next byte does not look for another source.

**Tests.** `phone::plays::offline_play_is_readable_beside_a_paused_play_of_its_version` (system).
