# Joined MPEG-TS recordings refused their low rendition

State: fixed

An independent model tester (media) transcoded two recordings with a gap of 6 s: "its low rendition lasts 46.0 s, but the original lasts 40.0 s".

**Cause.** Since [short gaps are discontinuities](transport-stream-forward-step.md), the duration omits them. ffmpeg keeps gaps below 10 s.

**Fix.** A low rendition may also have the original's duration with those gaps. The coordinator compares the manifests, so it is stored with the original's duration.

**Cost.** Its listed duration lacks the gaps, and an MPEG-TS low rendition then has only estimated seek points during its download. `clip update` downloads an MPEG-TS original if the durations differ.

**Test.** The system test `low_rendition_may_include_the_gap_between_concatenated_recordings` failed without the fix.
