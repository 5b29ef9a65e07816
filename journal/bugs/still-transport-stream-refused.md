# MPEG-TS files with one picture, or with VC-2 video, could not replace a video

State: fixed

Regressions of the checks for [cut files](cut-transport-stream-replaces.md) and [audio](audio-file-replaces-video.md), found by an independent model tester (media).

**Cause.** Video with one timestamp counted as cut within its first frame. Only the stream IDs 0xe0 to 0xef counted as video.

**Fix.** A whole picture with audio has samples; as before the regression, it has no duration. The extended stream ID is video if its payload has a VC-1 or VC-2
start code. VC-1 was not tested.

**Tests.** `transport_stream_with_one_picture_and_audio_has_samples` and `extended_stream_id_can_be_video_or_audio` in `xorcast-media` failed without the fix.
