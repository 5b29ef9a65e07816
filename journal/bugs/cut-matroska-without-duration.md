# A WebM or MKV file without a duration that is cut between clusters replaces a complete version

State: fixed

**Fix.** Such a file has no proven end, so it needs `--allow-shorter` if it is shorter than the current version ([one validation](../one-validation.md)). A cut file that is not shorter remains undetectable, and gets a warning. The comparison of prefixes is gone. `new_matroska_export_without_a_duration_is_refused_if_cut_between_clusters` now passes. The rest of this file describes release 0.4.0.

An independent model tester (clients) replaced 10 s of ffmpeg's piped output with its first 5 s. 0.3.0 does the same.

**Cause.** With neither a segment size nor a duration, [the check for cut files](cut-webm-replaces.md) has nothing to compare.

**Partial fix.** Such a file is refused if it is a prefix of the longer rendition that it replaces.

**Cost.** The command downloads a larger rendition of the same type. It skips the check if no origin sends it.

**No further fix is possible.** A complete export of 2 s has exactly the bytes of an export of 4 s that stopped after the cluster that ends at 2 s. The current version and the command
are the same in both cases, so a check that refuses the cut file also refuses the complete one, and with it every shorter browser recording.
`complete_webm_without_a_duration_has_the_same_bytes_as_a_longer_one_that_was_cut` in xorcast-media shows this.

**Tests.** The system test `prefix_of_a_matroska_file_without_a_duration_does_not_replace_it` failed without the fix.
`new_matroska_export_without_a_duration_is_refused_if_cut_between_clusters` is expected to fail.
