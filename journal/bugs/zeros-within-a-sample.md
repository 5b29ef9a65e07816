# Zeros within one video sample, or early in a program stream, passed the checks

State: fixed

Both were recorded limits of [the check for zeros](zeroed-middle-replaces.md); a model tester had seen the program stream pass once.

**Cause.** Zeros counted only at the start of an MP4 sample, because encoders pad a sample's end. A program stream whose packs were all aligned counted as a Video CD, which has empty sectors, and its first pack always is.

**Fix.** H.264 and HEVC escape three zero bytes, so 4 KiB of zeros within a NAL unit or at a sample's start are an error in an MP4 file. Zeros in a program stream are padding only after a pack that fills its sector.

**Limit.** No check can find all damage. Zeros are valid content in uncompressed tracks, and a ciphertext without its key has no structure. A cut file can equal a complete one: a 4 s MPEG-TS export was byte for byte the start of the 10 s export. Decoding was tried and rejected: it took 2.0 s of CPU time for 10 s of 1080p before an urgent clip's commit, and reported only 6 of 8 runs of 512 zeros. RealMedia and NUT files, which no phone's player opens, are not parsed, and get the warning that they may be truncated.

**Test.** `zeros_within_one_h264_or_hevc_sample_are_damage_but_padding_is_not`, `one_zeroed_block_is_damage_anywhere_in_h264_samples` and `zeros_within_the_first_pack_of_a_program_stream_are_damage`.
