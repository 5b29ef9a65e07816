# A complete MPEG-TS file cannot replace a longer version

State: fixed

**Fix.** The stuffing no longer decides. No MPEG-TS file proves its end, and every shorter one needs `--allow-shorter` ([one validation](../one-validation.md)). The test is `csv_file_allows_a_shorter_file_for_its_own_row_only`; those of the heuristic went with it. The rest of this file describes release 0.4.0.

A regression of [the check for cut files](cut-transport-stream-replaces.md). An independent model tester (media) found that 6 of 1349 lengths of a recut trigger it.

**Cause.** A last frame that fills its last packet exactly has no stuffing, like a frame that was cut.

**Partial fix.** The frame is whole if its PES packet has the stated length. So it is if a whole PES packet of another stream follows, and no other stream has ever
interrupted a frame. The tester's script now passes.

**Still open.** ffmpeg states no PES length for video, so about one in 184 of its files without audio after the last frame is still refused, until it is remuxed to
MP4, as the error says. Only decoding the frame can tell it from a cut file.

**Failed attempts**, outside the product.

| Evidence | Result |
| --- | --- |
| Decoding with rust_h264 0.6 | It reports no error for 1,750 of 2,340 cuts |
| The same, and the picture must not depend on appended bytes | It accepts all 96 whole frames, but also 20 of the cuts, most of them with several slices. It reads neither 4:4:4, H.265 nor MPEG-2, which is ffmpeg's default. |
| Decoding with openh264 0.9 | For progressive 8-bit 4:2:0 H.264, it accepts the 3 whole streams and none of 1,703 cuts. It rejects whole interlaced, 4:2:2, 4:4:4 and 10-bit streams, and reads no other codec. It was not adopted: it adds a C++ decoder to every build for a part of this bug. |
| `ffmpeg -xerror -err_detect explode` | It finds 100 of 100 cuts of H.264 and of MPEG-2, but 38 of H.265. The command does not depend on ffmpeg. |

Refusing only a prefix of the current version would accept a cut copy of a new export. Left to do: openh264, and a decoder for each other codec that reports missing macroblocks.

**Tests.** In `file_ends` of `xorcast-media`, `pes_length_or_later_audio_confirms_a_frame_that_fills_its_last_packet` failed without the fix.
`silent_video_without_pes_lengths_is_complete_if_it_fills_its_last_packet` is expected to fail.
