# A complete WebM or MKV recut from a pipe cannot replace a longer version

State: open

A regression of [the check for cut files](bug-cut-webm-replaces.md), found by an independent model tester (media) with `ffmpeg -i INPUT -ss 6 -f webm -`, and with frames of 2 s.

**Cause.** On a pipe, ffmpeg states the duration of its input. The check also ignored the last frame's duration.

**Partial fix.** The last frame lasts for its `BlockDuration`, or else the `DefaultDuration` of its track.

**Still open.** The recut with `-ss` ends after a whole cluster and before its stated duration, as a file does that was cut between clusters. No fix was
tried, because accepting one accepts the other, which would replace a complete version. The recut must be written to a file, or remuxed.

**Tests.** In `file_ends` of `xorcast-media`, `long_last_frame_of_a_matroska_file_is_no_truncation` failed without the fix.
`piped_matroska_recut_that_states_the_duration_of_its_input_is_complete` is expected to fail.
