# A seek in an MPEG-TS clip with open groups of pictures hangs

State: open

An independent model tester (clients) found it with H.264 from x264's `open-gop=1` or `intra-refresh=1`, in Chromium and hls.js. Playback from the start works. b5d7297 does the same.

**Cause.** Every random access indicator or sequence parameter set gave a seek point. These frames are recovery points, not IDR frames, and Chromium cannot start there.

**Partial fix.** The first slice tells a recovery point from an IDR frame, and the manifest stores the kind. A browser's video element gets only IDR frames as seek targets, in
small ranges as before. On real processes, Chromium's seek to 55 s in three clips of 60 s hung before the fix, and now plays to the end, also for a clip of 180 MB.

**Cost.** Chromium loads and decodes from the last IDR frame, so such a seek takes seconds, and waits for the download up to its target. The manifest's seek points need 300 bytes
of the file per second, not 200.

**Still open** for hls.js, whose playlist is unchanged. A prototype server gave these results for that seek in Chromium 156:

| Playlist | Video element | hls.js, `open-gop` | hls.js, `intra-refresh` |
| --- | --- | --- | --- |
| A range per recovery point | Hangs | Decode error | Hangs |
| The same, with all of the duration in the first range | Plays | Decode error | Hangs |
| One range | Plays | Decode error | Plays |

With `open-gop`, hls.js fails even with the whole clip in one range, so no division of these bytes helps. One range would help `intra-refresh`, but every playback would then wait for
the whole download.

**Warning.** `clip publish` warns of such a file, and names the `ffmpeg` command that encodes it again. That is no fix.

**Tests.** `open_groups_of_pictures_have_no_seek_points` in xorcast-media failed without the fix. In xorcast-phone, `video_element_seeks_only_to_idr_frames` covers the playlist, and
`script_player_seeks_only_to_idr_frames` is expected to fail.
