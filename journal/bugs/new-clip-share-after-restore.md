# After a restore, no highlight started with 5% of the demand

State: fixed

An independent model tester (operator) published a clip in a match of a restored cluster. Its expected share was 1%. This was a regression.

**Cause.** A new clip was recognized by version 1, and a restore skips the version numbers that its lost history can have used. No other code compares a version with 1.

**Fix.** A clip is new if it has no earlier stored version and no takedown. That costs one pass over the catalog for each publication in a match.

**Test.** `demand::only_a_new_clip_is_popular_after_a_restore` in xorcast-control failed without the fix. The tester's script passes.
