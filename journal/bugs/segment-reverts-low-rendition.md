# `clip segment` undid another editor's low rendition

State: fixed

An independent model tester (clients) changed a low rendition while `clip segment` ran. Both commands succeeded, and the clip had its old low rendition again.
[Segmenting low renditions](low-rendition-not-segmented.md) had caused it.

**Cause.** The command committed the file that it had listed at its start. An update is conditional only on the version, which a new low rendition does not advance.
The listed `named_type` was written back in the same way.

**Fix.** The command's updates have `keeps_low_file`, so the state machine ignores a low rendition that is no longer the clip's file. The command then segments the
new one. It sends a `named_type` only for a clip without one. Listing again before the commit would only have shortened the race.

**Cost.** One more field in the Raft log's publications and updates.

**Test.** `editor::media::segmentation_keeps_a_low_rendition_that_replaced_the_listed_one`.
