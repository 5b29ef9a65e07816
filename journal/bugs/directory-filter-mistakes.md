# A directory lost videos of rare formats, and published source code

State: fixed

An independent model tester (media) found that `.ogm`, `.rm`, `.nut` and MPEG `.dat` videos beside other videos were skipped, and that `goal.en.forced.vtt`,
`go.mod` and `script.ts` became clips.

**Cause.** Only the formats whose layout is read had a signature. An extension of a video was always trusted, and only one suffix could follow a video's name.

**Fix.** Ten more containers are recognized by their leading bytes. A text file named `.ts`, `.mts` or `.mod` is skipped, and so are subtitles with any suffixes
after a video's name.

**Test.** `videos_of_rare_formats_are_clips_but_source_code_and_flagged_subtitles_are_not` in `xorcast-editor`.
