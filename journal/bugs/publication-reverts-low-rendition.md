# A `publish` undid an overlapping `clip segment` or `clip update --low-rendition`

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. `publish` repeated a clip's original and low rendition. During its upload, another editor
segmented the clip, or replaced the low rendition. Both commands succeeded, and the clip had its earlier low rendition again, without segments. `clip update --low-rendition` undid a segmentation too.

**Cause.** The commit was conditional only on the version, which neither change advances.

**Fix.** A publication that keeps the original and has a low rendition sends `ExpectedVersion::Contents`, with both content IDs. After a conflict, the command checks again, and so takes the new
segments. It fails if its unchanged low rendition would revert a replacement, as it does for an original. An update has no such condition. It finds the original's new content ID in
its response, and then segments the low rendition, as if `clip segment` had run second.

**Cost.** One more variant of `ExpectedVersion` and of `CommandError`. A conflict repeats the upload. The update downloads both files; if it is interrupted then, its repetition adds the segments.

**Tests.** In `editor::concurrency` (system), `publication_keeps_the_segments_that_were_added_during_its_upload`, `update_keeps_the_segments_that_were_added_during_its_upload` and
`unchanged_low_rendition_does_not_revert_a_replacement_during_its_upload` failed without the fix.
