# A seek in an MPEG-TS clip could hang or miss its position while the playlist was an estimate

State: fixed

The remainder of [the seek bug](transport-stream-seek.md) that an independent model tester (clients) found. A playlist that was read during the download had
equal ranges, which did not start at key frames and marked no discontinuity. So had that of a file without random access indicators.

**Cause.** The manifest had no key frames, and the phone found them only by that indicator.

**Failed attempts**, with a prototype server and a clip of 1,000 frames.

| Design | Result |
| --- | --- |
| A playlist that grows | It counts as live: Chromium played 200 frames, and ffmpeg took a seek to 30.5 s to 4 s |
| Ranges of 1 s that the gateway moves to key frames | hls.js fails at the empty ones |
| The same, extended to a key frame only after a seek | Chromium's picture is 2 s early, and ffmpeg's late or missing |

**Fix.** The editor stores seek points as splits between adjacent extents, which changes neither the manifest's layout nor the stream. Without indicators, start codes tell
the key frames of H.264, H.265, MPEG-2 and MPEG-4. [Clips of earlier releases](earlier-transport-stream-estimate.md) need `clip segment`.

A browser's video element (`Sec-Fetch-Dest: video`) gets ranges of 0.5 s, or 2 MiB of a complete clip, so it starts early with rare key frames too. A key frame's first range
states the time of all. Other players get whole intervals, because hls.js failed to decode some frames that spanned two ranges.

On real processes, seeks during the download are within 0.6 s in Chromium and hls.js. ffmpeg starts at the target or at the key frame before it.

**Cost.** Up to 255 more extents in a manifest. hls.js waits for a whole interval. Safari, AVPlayer and ExoPlayer were not tested. The start times of one run, at 8 Mbit/s
with a key frame every 10 s:

| Player | During the download, before | After the fix | Complete, before | After the fix |
| --- | --- | --- | --- | --- |
| Chromium | 0.40 s | 0.38 s | 0.66 s | 0.38 s |
| hls.js | 0.52 s | 1.64 s | 0.88 s | 0.78 s |

**Tests.** In crates/xorcast-phone/tests/gateway/playlists.rs, these failed without the fix: `playlist_of_an_open_download_has_ranges_that_start_at_key_frames`,
`playlist_of_an_open_download_has_the_key_frames_and_discontinuities_of_its_missing_part`, `playlist_has_the_key_frames_of_a_file_without_random_access_indicators` and
`video_element_gets_small_ranges_of_a_complete_clip_with_rare_key_frames`.
