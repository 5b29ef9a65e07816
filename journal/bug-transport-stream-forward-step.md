# The fan page skips frames of joined MPEG-TS recordings whose timestamps step forward

State: open

An independent model tester (media) joined two recordings, the second with timestamps 10 minutes later. Chromium decoded about 5.5 s too few frames at the joint.

**Probable cause.** The playlist marks [only a backward step](bug-joined-transport-stream.md) as a discontinuity.

**Failed attempt.** Marking every large step also marked a long frame with continuous audio, which `long_frame_with_continuous_audio_is_no_discontinuity` showed.
Left to try: marking a step only if every stream has it.

**Test.** `forward_timestamp_step_between_concatenated_recordings_is_a_discontinuity` in xorcast-media is expected to fail.
