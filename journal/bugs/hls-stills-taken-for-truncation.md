# An HLS video with still pictures could not replace a version

State: fixed

An independent model tester (media) could not replace a screen recording with another of the same duration. The check of [short
segments](damaged-hls-files.md) had caused it.

**Cause.** A transport stream does not state how long its last frame is shown, so a still picture at a segment's end looked like missing time.

**Fix.** A short segment is complete if the next one continues its continuity counters. Where the counters start again, it is complete if no audio continues and
its last packet has stuffing, which ends a frame. The last segment also needs an earlier one with a still picture.

**Cost.** A counter has 4 bits, so one in 16 cuts between the packets of a segment without audio passes. If the segments are numbered separately, so does a cut
exactly between frames; and about one in 184 complete segments that end with a still picture has no stuffing, and cannot replace a longer version.

**Test.** `editor::media::integrity::complete_hls_video_with_still_pictures_replaces_any_version`.
