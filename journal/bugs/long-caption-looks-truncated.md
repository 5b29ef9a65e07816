# A complete piped MKV file whose caption outlasts the video could not replace its source

State: fixed

An independent model tester (clients) found it with 10 s of video and a caption from 8 to 12 s. 0.3.0 accepts the file.

**Cause.** Only the last block's duration extended the file's end, so that [a long caption hides no truncation](cut-media-counts-as-long-frame.md).

**Fix.** Each block's stated duration counts. That alone would accept a file that is cut between clusters during its last caption. So if only a caption reaches the stated end,
the command downloads the current version, and refuses the file if that version's blocks continue for longer. On real processes, the piped copy now replaces its source, and a cut one does not.

**Cost.** That download. The file [still gets a warning](cut-captioned-low-rendition.md). A shorter piped recut with such a caption is
[still refused](complete-piped-webm-refused.md).

**Tests.** `piped_matroska_file_whose_caption_outlasts_the_video_is_complete` in xorcast-media failed without the fix. The system test
`piped_matroska_file_with_a_long_caption_replaces_its_source_unless_it_is_cut` covers the comparison.
