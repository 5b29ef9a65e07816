# The fan page skipped frames of joined MPEG-TS recordings whose timestamps step forward

State: fixed

An independent model tester (media) joined two recordings, the second with timestamps 10 minutes later. Chromium decoded about 5.5 s too few frames at the joint.

**Cause.** The playlist marked [only a backward step](joined-transport-stream.md) as a discontinuity.

**Failed attempts.** Marking every large step also marked a long frame with continuous audio. With only steps of over 10 s marked, Chromium still stalled at one of 6 s.

**Fix.** A step of over 10 s is a discontinuity unless another stream continues during it. So is a shorter gap of all streams at which a continuity counter skips.
On real processes, Chromium, hls.js and ffmpeg decode all 1,000 frames with steps of 6 s and 10 minutes. Before, Chromium failed after about 500.

**Cost.** Without audio, a frame of over 10 s looks like a joint. The playlist now skips its time, as the duration already did.

**Tests.** In xorcast-media, `forward_timestamp_step_between_concatenated_recordings_is_a_discontinuity` failed without the fix.
`short_forward_step_is_a_discontinuity_only_between_concatenated_recordings` failed without the rule for shorter gaps.
