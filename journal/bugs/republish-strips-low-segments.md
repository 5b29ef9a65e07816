# A repeated publication stored a low rendition without its duration and segments

State: fixed

An independent model tester (clients) published a directory again over a slow link. Meanwhile, another editor changed a low rendition and the operator ended the match.
The first editor's low rendition then had no duration, so it could play only when complete. 0.3.0 does not have this bug.

**Cause.** An unchanged low rendition is uploaded with its stored segments. The API returns `null` for purged content, which the command took for a file without segments.

**Fix.** The listed rendition had a duration, so `null` can only mean the purge. The file then keeps the segments of its own probe. An unchanged original is not affected, because the commit ignores its manifest.

**Cost.** None.

**Test.** The system test `low_rendition_keeps_its_segments_if_its_stored_copy_is_purged_during_the_upload` failed without the fix.
Its publication is [now a conflict](publication-reverts-low-rendition.md), so it reaches the purged content through an update.
