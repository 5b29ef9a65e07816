# Editors' downloads of different clips moved the cap lease

State: fixed

Suspected by a model's reading, and confirmed by a test. A download tries origin 0 first. While origin 1 held the lease, a second download within 10 s moved it.

**Cause.** All downloads had one key, so each looked like the return of an earlier one that the holder had failed.

**Fix.** The key includes the clip. Two editors who download the same clip within 10 s still look like one who returns, and move the lease unless its holder has more urgent work.

**Test.** `handover::download_of_another_clip_does_not_move_the_lease` in `xorcast-origin-core`.
