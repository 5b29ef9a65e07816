# The playlist parser lost audio and keys, and changed unchanged videos

State: fixed

An independent model tester (editor) found four faults with one cause, and suspected a fifth:

| Input | Result |
| --- | --- |
| `FORCED=NO` or `LANGUAGE=""` in an audio tag | The clip had no audio, and the audio became a clip of its own |
| A second `EXT-X-KEY` tag of another format | The key file was left out |
| Two attributes that the parser did not know | 6 versions in 16 publications of one directory |
| A comma in an `EXTINF` title | The rest of the title was taken for a file |
| An unparsable variant | By the code, its URI replaced that of the previous variant |

## Cause

`m3u8-rs` turns a tag that it cannot parse into an unknown one, keeps one key per segment, and writes unknown attributes in the order of a hash map. Its output
replaced the editor's master playlist.

## Fix

The editor reads a playlist as lines that keep their bytes, and interprets only the tags that name files or time them. A reduced master playlist is the editor's text
without the lines of the other variants. A line that it must understand and cannot is an error with its number. Files of session keys and session data are now
archived too, and a segment that is marked as a gap need not exist. No other library was tried: what is needed is to split lines and attributes.

## Cost

A video whose master playlist is reduced has other bytes than 0.3.0 gave it, so its next publication is a new version, once.

## Tests

Both tests of `editor::hls::playlists`. Without the fix, the first found the audio as a second clip, and the second got 404 for the key; their later assertions, on
versions, titles and invalid variants, were not reached. The four reproductions exit with 0, with and without their triggers.
