# A low rendition showed another video than its original

State: fixed

A model tester overwrote the file once the clip was listed, as a replay system does. The low rendition showed the next highlight.

**Cause.** A single clip's low rendition is generated after the commit, and so after the last check of the file.

**Fix.** If the file's state, including its change time, differs after ffmpeg's run, the editor downloads the verified copy from an origin, and transcodes that. See [the options](../generated-files.md).

**Cost.** Only after a change: one download and a second transcoding.

**Test.** `operations::generated_files::low_rendition_shows_the_published_video_although_its_file_is_overwritten`. It fails on 0.5.0.
