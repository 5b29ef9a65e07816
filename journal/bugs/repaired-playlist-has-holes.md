# After a repair, an MPEG-TS playlist was computed from unwritten bytes

State: fixed

An independent model tester (clients) changed one sector near the end of a held 7 MB clip, and loaded its `xorcast.m3u8`. The answer was 200, with 6 ranges instead of 30 and an invented discontinuity.
It was a regression of [the checks of temporary files](replay-serves-damaged-clip.md).

**Cause.** `repair_copy` continued at the damaged offset in a new download, so it returned when only the tail had arrived. Its caller told `find_seek_points` that the copy was complete, and the unwritten pages read as zeros.

**Fix.** `repair_copy` waits until the replacing download completes. `find_seek_points` asks the data whether it is complete, and no longer takes that from its caller.

**Other readers.** None reads unwritten bytes. Responses, HLS indexes and `ClipStream` read through `RequestHandle::read_bytes`, which stays within the verified ranges. `Clip` and offers have completed buffers.
A relay reads only the log positions that have an entry and are not cached pieces. Jobs check signed hashes.

**Cost.** The playlist of a damaged copy waits for the whole new download.

**Test.** `playlist_of_a_damaged_copy_waits_for_the_whole_replacement` failed without the fix.
