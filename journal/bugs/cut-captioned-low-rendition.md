# A piped MKV file that is cut during a long caption is accepted as a low rendition

State: fixed

An independent model tester (publishing) found this regression of [the fix for long captions](long-caption-looks-truncated.md). An export was killed after 4.4 of 30 s.
It became a low rendition of 30 s, and its publication as a new clip printed no warning.

**Cause.** The caption gave the file its full duration, and its last block was compared only with a stored rendition of the same kind.

**Fix.** The last block of such a low rendition must be near the original's end, or near its last block if a caption ends the original too. Every such piped file gets the warning, with the time of its last block.

**Cost.** A complete piped file whose caption outlasts the video gets the warning too. A stored Matroska original is downloaded if the low rendition ends early.

**Limit.** A new clip from a cut file is still listed with its stated duration.

**Test.** The system test `piped_matroska_file_with_a_long_caption_is_a_low_rendition_unless_it_is_cut` failed without the fix.
