# A generated poster overwrote an editor's later poster

State: fixed

A model tester found it on real processes. One editor set a poster while another's `clip publish` transcoded. Both exited with 0, and phones got ffmpeg's frame.

**Cause.** The command decided from the catalog of its check, and the commit's condition covered only the version and the low rendition. A generated low rendition had the same gap between its last read and its commit.

**Fix.** From command level 2, a publication's generated poster is dropped if the clip has an editor's. A generated low rendition is committed with the write revision from before its read, and is tried again after a conflict.

**Cost.** Two more reads for a generated low rendition.

**Test.** `generated_poster_replaces_only_a_generated_one`, `generated_write_yields_to_a_later_write_and_supersedes_none`.
