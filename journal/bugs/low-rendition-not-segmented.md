# `clip segment` left low renditions unsegmented

State: fixed

Found by reading. After the command, a low rendition that was stored without a duration still played only when complete.

## Cause

The command read only the original.

## Fix

It also reads the low rendition, and stores its segments in the same commit. One that is damaged, or has another duration, stays as it is.

## Test

`editor::media::low_rendition_gets_segments_too`, which failed without the fix.
