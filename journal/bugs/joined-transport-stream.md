# A browser could not play two concatenated MPEG-TS recordings

State: fixed

An independent model tester (media) got an error on the fan page after a seek to 5 s before the second recording.

**Cause.** The playlist did not mark where the timestamps restart.

**Fix.** A complete clip's playlist has `EXT-X-DISCONTINUITY` before each key frame whose timestamp steps backward. Later fixes cover
[forward steps](transport-stream-forward-step.md) and [the download](transport-stream-estimated-playlist.md).

**Test.** `playlist_of_concatenated_recordings_marks_the_discontinuity` in `xorcast-phone` failed without the fix. The tester's script passes in Chromium.
