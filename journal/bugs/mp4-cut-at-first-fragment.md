# An MP4 file that was cut at its first fragment replaced a complete one

State: fixed

An independent model tester (media) cut three of ffmpeg's layouts before their second fragment. Each became a new version without a warning.

**Cause.** Four things passed for a mark of the end: the absence of `moof` boxes, a `sidx` box of one fragment, a stated duration of 0, and one that covers only
the samples in `moov`. A file without samples was refused only as `video/mp4`, and only without `--duration`.

**Fix.** A file with `mvex` needs a trailer, a complete index of several fragments, or a stated duration beyond its `moov` box. The probe reports a file without
samples whatever its type, and it cannot be a low rendition either.

**Cost.** A complete file of one fragment without a trailer gets the warning, and must be remuxed to replace a longer version.

**Test.** `editor::media::integrity::mp4_file_that_is_cut_at_its_first_fragment_does_not_replace_a_longer_version`.
