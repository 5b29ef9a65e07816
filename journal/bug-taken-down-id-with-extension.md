# A taken-down ID that ends with an extension names another clip

State: open

Found by reading, as what remains of [another bug](bug-unknown-id-changes-other-clip.md). If a taken-down clip had the ID `goal.mp4`, and the MP4 clip `goal` is
stored, a row for `goal.mp4` changes `goal`. In 0.3.0, `clip forecast` gave the weight to the taken-down clip.

**Cause.** The editor resolves [IDs with extensions](bug-csv-id-spellings.md) against the stored clips. The API does not list the taken-down ones.

**Why it stays.** A fix needs that list, and none was attempted. The extensions stay: without them, `clip forecast` refuses every CSV file that was published
with such IDs, whereas this bug needs two clips whose IDs differ only by the extension of one's own type.

**Test.** `editor::media::taken_down_id_that_ends_with_an_extension_names_no_other_clip` is expected to fail.
