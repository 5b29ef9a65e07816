# An error text without a line break replaced an AVI clip

State: fixed

An independent model tester (media) replaced a video with `404: Not Found`.

**Cause.** [The check for text](text-replaces-unread-video.md) needed a line break, or a leading `<` or `{`.

**Fix.** Any prefix without control characters is text. There is no further cost.

**Test.** The system test `text_without_a_line_break_does_not_replace_a_video_of_an_unread_container` failed without the fix.
