# An MPEG-TS clip's duration lacked its longer audio and its long frames

State: fixed

An independent model tester (media) suspected it. Video of 4 s with audio of 16 s had a duration of 4 s, and one picture with audio had none.

**Cause.** Only the video counted, and each of its steps of over 10 s counted as one ordinary frame.

**Fix.** A stream that outlasts the video by over 1 s gives the duration. A step that is [no discontinuity](transport-stream-forward-step.md) counts in full.
Seek points have presentation times, because a decode time can precede a long frame.

**Cost.** A stored clip keeps its duration until `clip segment`. Its new low rendition gets a duration by the former rule, and so no seek points.

**Tests.** In xorcast-media, `duration_includes_audio_that_outlasts_the_video` and `long_frame_with_continuous_audio_delays_the_later_seek_points` failed without the fix.
