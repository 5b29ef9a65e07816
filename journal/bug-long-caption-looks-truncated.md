# A complete piped MKV file whose caption outlasts the video cannot replace its source

State: open

An independent model tester (clients) found it with 10 s of video and a caption from 8 to 12 s. 0.3.0 accepts the file. The error names a command that marks the end.

**Cause.** Only the last block's duration extends the file's end, so that [a long caption hides no truncation](bug-cut-media-counts-as-long-frame.md).

**Left to try.** No fix has been tried. Counting each block's duration would accept a file that is cut between clusters during its last caption.
Comparing the last block's time with that of the stored version would tell them apart.

**Test.** `piped_matroska_file_whose_caption_outlasts_the_video_is_complete` in xorcast-media is expected to fail.
