# `clip publish --csv` set the weight of another stored clip

State: fixed

An independent model tester (media) had the clips `save` and `save `, and published a third. The row of the second changed the first one's weight.

**Cause.** [The reader](csv-exact-id.md) knew only the IDs of the files to publish, and trimmed all others.

**Fix.** It also gets the IDs of the stored and taken-down clips.

**Cost.** One more API request for a publication with a CSV file.

**Test.** `editor::media::integrity::publication_sets_the_weight_of_the_stored_clip_with_the_exact_id` has the steps of the tester's script. Without the fix, it finds the weights 7 and 1 instead of 1 and 7.
