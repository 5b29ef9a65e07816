# Dropped frames between two MPEG-TS segments froze the video

State: fixed

An independent model tester (media) concatenated the segments of one recording whose video lacks 5 frames before each joint. Chromium showed 174 of 450 frames.
It is a regression of [the rule for short gaps](transport-stream-forward-step.md).

**Cause.** Audio counted as continuous only if it led by over 1 s, which it never does in a shorter gap. So the joint became a discontinuity.

**Wrong guess.** A minimum length of the gap. Without a discontinuity, Chromium stalls at a real gap of all streams of only 0.3 s.

**Fix.** A gap is no discontinuity if each audio PES packet around it starts when the previous one ends. A packet's duration follows from its ADTS frames, or else its bytes.

**Cost.** Such a file is read twice. Other audio of a variable bit rate, such as Opus or LATM, is not recognized as continuous.

**Tests.** In xorcast-media, `dropped_frames_between_segments_with_continuous_audio_are_no_discontinuity` failed without the fix.
`gap_of_all_streams_that_is_shorter_than_their_skew_is_a_discontinuity` covers the opposite case.
