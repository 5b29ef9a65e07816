# An MP4 file with cover art started only when its download ended

State: fixed

An independent model tester (editor) saw Chromium start such a file after 9.6 s of a download of about 9.4 s, without a warning from `publish`.

## Cause

Chromium cannot decode the cover, so it analyzes 5 MB of samples before it plays. The first segment did not hold them.

## Fix

With a `covr` box, the first segment has the first 5.5 MB of media data, and `publish` warns of the late start.

## Test

`indexing::first_segment_has_what_chromium_analyzes_for_cover_art`. The reproduction exits with 0: it started after 4.6 s on a busy machine.
