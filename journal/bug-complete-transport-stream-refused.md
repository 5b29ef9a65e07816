# A complete MPEG-TS file cannot replace a longer version

State: open

A regression of [the check for cut files](bug-cut-transport-stream-replaces.md). An independent model tester (media) found that 6 of 1349 lengths of a recut trigger it.

**Cause.** A last frame that fills its last packet exactly has no stuffing, like a frame that was cut.

**Partial fix.** The frame is whole if its PES packet has the stated length. So it is if a whole PES packet of another stream follows, and no other stream has ever
interrupted a frame. The tester's script now passes.

**Still open.** ffmpeg states no PES length for video, so about one in 184 of its files without audio after the last frame is still refused, until it is remuxed to
MP4. Only decoding the frame could tell it from a cut file; that was not tried. The check stays, because without it a truncated file replaces the complete version.

**Tests.** In `file_ends` of `xorcast-media`, `pes_length_or_later_audio_confirms_a_frame_that_fills_its_last_packet` failed without the fix.
`silent_video_without_pes_lengths_is_complete_if_it_fills_its_last_packet` is expected to fail.
