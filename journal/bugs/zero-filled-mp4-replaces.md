# An unfinished copy of an MP4 file replaced the complete version

State: fixed

An independent model tester (clients) zeroed the last 70% of a faststart MP4 file, and of a CMAF segment, as an interrupted copy into a preallocated file does.
`clip replace` succeeded, and a fan decoded 151 of the file's 450 frames.

**Cause.** Zeros were noticed only in place of a box header, and no header follows a last `mdat` box.

**Fix.** A track of a known compressed format is damaged if its last sample starts within 8 KiB of zeros, which cover that sample or its first 8 KiB. Zeros at the
file's end alone prove nothing: uncompressed silence and padded frames have them too.

**Cost.** One read of 8 KiB per track. Zeros that start within the last sample still pass. [Zeros that end before it](zeroed-middle-replaces.md) needed another fix.

**Tests.** `file_ends::zeros_in_place_of_compressed_samples_are_damage_but_silence_is_not` and `zeros_in_place_of_the_samples_of_a_cmaf_segment_are_damage`
in `xorcast-media`.
