# No phone stores a clip that is published just before a match

State: fixed

An independent model tester (core) found it.

**Symptom.** With 200 clips and full caches, one clip was replaced directly before `phase live`. After 60 s of an idle match it had no holder, and `readiness` counted all 40 phones as complete.

**Cause.** The clip predates the match, and a phone stops at 99% of such clips' pieces, to skip the rounding of top-ups. But 1% of a quota can be several clips.

**Partial fix.** A phone still fills each version of which it lacks more than a tenth of its assigned pieces plus one, and does not count as complete until then. That also covers phones that were offline. In the script, all 200 clips are now rebuildable.

**Cost.** During a match, such a phone asks for a full assignment, and receives up to 1% of its quota more.

**Remainder.** An entry of one piece looks like rounding, so it stays empty until the match ends. Filling those would cost a broadcast for each small clip after every top-up.

**Final fix.** The text above describes 0.4.0. [The allocation has no history](../allocation-without-history.md). Each entry has a rebuild minimum, below which a phone fills it during a match and does not count as complete. Both rounding rules are gone.

**Tests.** `finished_fill_stores_an_earlier_clip_with_one_piece_per_phone` (phone-core) failed without the fix.
