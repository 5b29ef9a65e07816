# The playlist of an MPEG-TS clip from an earlier release is partly an estimate during the download

State: open

The remainder of [the estimated playlist](transport-stream-estimated-playlist.md), which an independent model tester (clients) found. Only the verified prefix has exact
ranges. A seek beyond it can hang or miss, and joined recordings can fail. hls.js also failed to decode a frame of the estimated part in 1 of 13 clips; the former estimate,
with other offsets, had that error only after a seek.

**Cause.** Such a manifest has no seek points. `clip segment ID` adds them, which makes phones download the clip's pieces again, so it is not automatic.

**Failed attempts.** The three designs in the linked file, which need no seek points.

**No fix is possible on the phone alone.** Two clips can have the same size, duration and first half, but other key frames in the second. Their manifests of 0.3 differ only in
hashes, so no playlist is exact for both until those bytes arrive. `clips_with_the_same_downloaded_prefix_can_need_different_playlists` shows such a pair. Waiting for the bytes
would stop every such clip from playing during its download.

Left to try: seek points from the origin, which changes the protocol.

**Test.** `playlist_of_an_open_download_is_exact_for_a_clip_of_an_earlier_release` in xorcast-phone is expected to fail.
