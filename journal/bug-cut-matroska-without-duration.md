# A WebM or MKV file without a duration that is cut between clusters replaces a complete version

State: open

An independent model tester (clients) replaced 10 s of ffmpeg's piped output with its first 5 s. 0.3.0 does the same.

**Cause.** With neither a segment size nor a duration, [the check for cut files](bug-cut-webm-replaces.md) has nothing to compare.

**Partial fix.** Such a file is refused if it is a prefix of the longer rendition that it replaces.

**Cost.** The command downloads a larger rendition of the same type. It skips the check if no origin sends it.

**What remains.** A new export that is cut between clusters has the bytes of a complete shorter recording. Refusing it, as for fragmented MP4, would also refuse every shorter browser recording. That was not tried.

**Tests.** The system test `prefix_of_a_matroska_file_without_a_duration_does_not_replace_it` failed without the fix.
`new_matroska_export_without_a_duration_is_refused_if_cut_between_clusters` is expected to fail.
