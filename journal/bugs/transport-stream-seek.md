# A seek in an MPEG-TS clip hung, or played from up to 22 s later

State: fixed

An independent model tester (clients) found it on the fan page, in Chromium. A seek after the last key frame never played, and others showed a later picture.

**Cause.** The playlist had equal byte ranges with equal durations. They did not start at key frames, and their times assumed a constant bit rate.

**Fix.** The playlist of a complete clip has one range for each key frame, from the program table before it, with its real time. At the first seek, the fan page
waits for the download and loads the playlist again.

[A later fix](transport-stream-estimated-playlist.md) covers the download, and files without random access indicators.

**Cost.** Each read of a complete clip's playlist scans the clip. The phone depends on xorcast-media.

**Test.** `playlist_of_a_downloaded_clip_has_one_range_for_each_key_frame` failed without the fix. The tester's script passes at a constant and a variable bit rate;
only it covers the page's reload.
