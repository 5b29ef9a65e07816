# Commands disagreed about the IDs of one CSV file

State: fixed

An independent model tester (editor) published with a CSV file whose IDs had extensions. `clip forecast` and `clip update --csv` refused the same file, and the
latter also a weight of a taken-down clip. Reading gave one more: the rows `goal` and `goal.mp4` could give one clip different values, and the later spelling
won.

## Cause

Only the selection of new files knew the extensions, and conflicts were sought before the IDs were resolved.

## Fix

Every command accepts a stored clip's ID with an extension of its file's type. `clip update` ignores a row with only a weight. Two spellings of one clip in one
source must agree.

## Cost

A taken-down clip's ID cannot have an extension, because the catalog no longer has its type.

## Test

`editor::media::every_command_reads_ids_with_extensions_and_weights_of_taken_down_clips`, and `rows_that_spell_one_clip_differently_must_agree` in
`xorcast-editor`, which failed without the fix. The reproduction exited with 1 before the fix, and exits with 0, with and without its trigger.
