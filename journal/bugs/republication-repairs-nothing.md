# Publishing a lost clip again repaired nothing

State: fixed

An independent model tester (storage) deleted a clip from every origin, and ran the command that `status` printed. It exited with 0, and the clip stayed lost.

## Cause

An unchanged file keeps its version and segments, but was uploaded with the segments of the new check. With another duration, or another release's rules, that
is another file at the origins.

## Fix

The editor reads the stored segments from `GET /v1/playbacks/{content}`, and uploads with those. A low rendition beside an unchanged file gets the stored
duration too.

## Cost

One read per unchanged clip.

## Test

`editor::media::unchanged_file_is_uploaded_with_its_stored_segments`. The reproduction exited with 1 before the fix, and exits with 0, with and without its
trigger.
