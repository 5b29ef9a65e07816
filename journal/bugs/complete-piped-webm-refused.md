# A complete WebM or MKV recut from a pipe cannot replace a longer version

State: fixed

**Fix.** `--allow-shorter` accepts it ([one validation](../one-validation.md)), and its duration is that of its frames. The tests are `complete_file_that_looks_truncated_replaces_a_longer_version_with_the_option_in_the_error` and `piped_matroska_recut_that_states_the_duration_of_its_input_has_that_of_its_frames`. The rest of this file describes release 0.4.0.

A regression of [the check for cut files](cut-webm-replaces.md), found by an independent model tester (media) with `ffmpeg -i INPUT -ss 6 -f webm -`, and with frames of 2 s.

**Cause.** On a pipe, ffmpeg states the duration of its input. The check also ignored the last frame's duration.

**Partial fix.** The last frame lasts for its `BlockDuration`, or else the `DefaultDuration` of its track.

**No further fix is possible.** Let A be the published video of 4 s, and B a new edit with its halves swapped. The piped recut `-i A -ss 2` has exactly the bytes of
B's piped export that stopped after the cluster that ends at 2 s. The current version is the same in both cases, and the file is no prefix of it. So a check that accepts
the complete recut also lets a truncated export replace a complete version.

The error named a command that remuxes to MP4, which fails for VP8 and FFV1. It now names one for the file's own container.

**Tests.** In `file_ends` of `xorcast-media`, `long_last_frame_of_a_matroska_file_is_no_truncation` failed without the fix.
`piped_matroska_recut_that_states_the_duration_of_its_input_is_complete` is expected to fail.
`piped_webm_recut_has_the_same_bytes_as_an_export_that_was_cut_between_clusters` shows the argument. The system test
`complete_file_that_looks_truncated_replaces_a_longer_version_after_the_command_in_the_error` failed with the former message.
