# A generated poster showed a scene that a recut had removed

State: fixed

A model tester replaced a clip with a recut. New phones got the removed frame as its poster.

**Cause.** The catalog could not tell a generated poster from an editor's, and every version inherited it.

**Fix.** A generated poster has [a mark](../generated-files.md). The editor generates another for a new file, and at command level 2, the replicas drop it if the publication has none.

**Cost.** 24 bytes per poster.

**Limit.** A poster that 0.5.0 has generated has no mark, and counts as the editor's.

**Test.** `operations::generated_files::generated_poster_follows_its_video_and_a_chosen_one_stays`. It fails on 0.5.0.
