# An HTML page replaced an AVI clip

State: fixed

An independent model tester (media) saw it once. It repeats every time, on real processes too.

**Cause.** The catalog lists AVI, FLV and similar videos as opaque content, which anything may replace.

**Fix.** Text, leading zeros, an image or subtitles cannot replace a file with such a container's signature, nor be its low rendition.

**Cost.** Before such a file replaces an opaque clip, the command downloads that clip, and fails if no origin sends it. `--allow-type-change` skips this for an original.

**Limits.** Other opaque bytes can be a video, and Ogg or ASF can be audio, so unknown bytes and audio still pass. A [truncated AVI file](truncated-avi-replaces.md) no longer does.

**Test.** `editor::media::integrity::text_zeros_or_an_image_do_not_replace_a_video_of_an_unread_container` failed without the fix.
