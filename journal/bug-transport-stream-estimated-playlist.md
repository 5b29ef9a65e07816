# A seek in an MPEG-TS clip can hang or miss its position while the playlist is an estimate

State: open

The remainder of [the seek bug](bug-transport-stream-seek.md) that an independent model tester (clients) found. A playlist that is read during the download has
equal ranges, which do not start at key frames and mark no [discontinuity](bug-joined-transport-stream.md). The fan page loads it again for a seek; another
player keeps it. A file whose multiplexer does not set the random access indicator always has such a playlist.

**Cause.** The manifest has no key frames, and the phone finds them only by that indicator.

**Fix.** None was attempted. Left to try: key frames in the manifest, which changes its format; a playlist that grows with the download; reading each codec's frame types.

**Tests.** `playlist_of_an_open_download_has_ranges_that_start_at_key_frames` and `playlist_has_the_key_frames_of_a_file_without_random_access_indicators` in
crates/xorcast-phone/tests/gateway/playlists.rs are expected to fail.
