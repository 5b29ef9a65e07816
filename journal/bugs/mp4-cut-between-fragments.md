# An MP4 file that was cut between fragments replaced a complete one

State: fixed

Found by reading. A fragmented file without `sidx` that ended exactly between two fragments was published without a message.

## Cause

Every box of such a file is whole, and nothing compared its samples with a duration.

## Fix

A file whose `mehd` or `mvhd` box states a longer duration than its fragments have is an error. A file without a stated duration, a complete index or a trailer
cannot be told from a complete recording: it gets a warning with its duration, and does not replace a longer version.

## Cost

A shorter recut in that form must be remuxed before it replaces a clip. As a new clip, a cut file without any mark of its end is still published, with the
warning.

## Test

`file_ends::file_that_ends_between_fragments_is_an_error_if_it_states_its_duration`, and
`editor::media::integrity::mp4_file_that_is_cut_between_fragments_does_not_replace_a_longer_version`.
