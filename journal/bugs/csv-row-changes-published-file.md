# In `clip publish --csv`, a row with a stored clip's exact ID changed another clip

State: fixed

An independent model tester (clients) published `goal.mp4` as `goal` while the catalog had a clip with the ID `goal.mp4`. The row `goal.mp4,50` changed
`goal`, whereas `clip forecast` changed `goal.mp4`. 0.3.0 has the bug too.

## Cause

The CSV reader kept the exact ID, but `select_new_clips_with_known_ids` then matched it with the files' names and normalized IDs.

## Fix

A row with the exact ID of a stored or taken-down clip names no other clip.

## Cost

Such a row with more than a weight is now refused, like any row for a clip that the command does not publish.

## Test

`row_with_a_stored_clips_exact_id_does_not_change_a_file_of_that_name` in `xorcast-editor/tests/directories.rs`.
