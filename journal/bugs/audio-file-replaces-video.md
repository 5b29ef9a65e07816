# Audio in a video's container replaced a video

State: fixed

An independent model tester (clients) replaced a video, and set its low rendition, with MOV, MKV, MPEG-TS and HLS files that had only audio. Fans got no picture.

**Cause.** A clip's kind came from its media type, and only MP4 has a separate one for audio.

**Fix.** The editor reads the tracks. If a new file has no video, it reads the stored version too, so that audio can still replace audio. New media types would
have changed the stored and the wire formats.

**Cost.** That download. An HLS video with encrypted segments, or a file above 64 MiB, counts as video.

**Test.** `editor::media::integrity::audio_in_a_video_container_is_no_rendition_of_a_video`.
