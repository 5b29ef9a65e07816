# A seek in an MPEG-TS clip with open groups of pictures hangs

State: open

An independent model tester (clients) found it with H.264 from x264's `open-gop=1` or `intra-refresh=1`, in Chromium and hls.js. Playback from the start works. b5d7297 does the same.

**Cause.** Every random access indicator or sequence parameter set gives a seek point. These frames are recovery points, not IDR frames, and Chromium cannot start there.

**Left to try.** No fix has been tried. With only its IDR frame as a seek point, such a clip is one range. By the playlist's design, hls.js would then wait for the whole download even
without a seek. A fix needs ranges that are no seek points, for hls.js too.

**Test.** `open_groups_of_pictures_have_no_seek_points` in xorcast-media is expected to fail.
