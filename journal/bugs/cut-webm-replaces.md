# A truncated WebM or MKV file without a segment size replaced the complete version

State: fixed

An independent model tester (clients) cut ffmpeg's piped output to 30%. `clip replace` succeeded without a warning, and listed the full duration.

**Cause.** A recorder can stop anywhere, so every error in a file without a segment size was ignored. The stated duration was not compared with the frames.

**Fix.** Such a file has an unconfirmed end, like [a fragmented MP4 file](mp4-cut-between-fragments.md), if it ends within an element or over 1 s before its
stated duration. It gets a warning and the duration of its frames, and cannot replace a longer version.

**Cost.** [Some complete files are treated alike](complete-piped-webm-refused.md). A cut exactly between two elements of a
file without a duration cannot be detected.

**Test.** `file_ends::cut_matroska_file_without_a_segment_size_has_an_unconfirmed_end_and_its_real_duration` in `xorcast-media`.
