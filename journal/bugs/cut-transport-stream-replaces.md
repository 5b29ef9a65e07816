# A transport stream that was cut between packets replaced the complete version

State: fixed

An independent model tester (clients) replaced a video with an M2TS file of 82 of its 250 frames, and with a transport stream that had only its tables.

**Cause.** Only the last packet's length was checked.

**Fix.** A frame's last packet has stuffing. If the stream's last packet has none, although most of its frames do, the file gets a warning and cannot replace a
longer version. A file without a whole frame has no samples, and is no rendition of a video.

**Cost.** [Some complete files are treated alike](complete-transport-stream-refused.md). A cut exactly between frames cannot be detected.

**Test.** `file_ends::transport_stream_that_is_cut_between_packets_has_an_unconfirmed_end_or_no_samples` in `xorcast-media`.
