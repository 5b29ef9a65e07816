# An unfinished copy of a ProRes or MJPEG file replaced the complete version

State: fixed

An independent model tester (media) suspected it, and real processes confirmed it. PNG, DNxHD and MPEG-2 video with PCM audio passed too.

**Cause.** [The check for zeros](zero-filled-mp4-replaces.md) knew only the formats for delivery.

**Fix.** It also knows those of cameras and editing tools. An unknown format still passes, because it can be uncompressed black.

**Cost.** One read of 8 KiB for each such track.

**Test.** `zeros_in_place_of_intra_frame_video_with_uncompressed_audio_are_damage` in xorcast-media failed without the fix.
