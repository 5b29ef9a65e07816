# A taken-down ID that ends with an extension names another clip

State: fixed

Found by reading, as what remains of [another bug](unknown-id-changes-other-clip.md). If a taken-down clip had the ID `goal.mp4`, and the MP4 clip `goal` is
stored, a row for `goal.mp4` changed `goal`. In 0.3.0, `clip forecast` gave the weight to the taken-down clip.

**Cause.** The editor resolved [IDs with extensions](csv-id-spellings.md) against the stored clips. The API did not list the taken-down ones.

The same happened to a taken-down ID that differed from a stored one only in spaces or Unicode normalization. The takedown of a playlist of 0.2.0
also removed `goal` in place of its taken-down segment `goal.ts`.

**Fix.** `GET /v1/clip-ids` lists the stored and the taken-down IDs, and a name in that list means no other clip. A list of only the taken-down ones would miss a clip
that is published again between the editor's two reads.

**Cost.** One more request in `clip forecast`, `clip update` and `clip take-down`. In `clip publish`, a row with the name of one of the command's files still means that file, as in 0.3.0.

**Tests.** `editor::media::taken_down_id_that_ends_with_an_extension_names_no_other_clip` and `taken_down_segment_of_a_lone_playlist_names_no_other_clip`, and `spelling_of_a_taken_down_id_names_no_stored_clip` in `xorcast-editor`.
