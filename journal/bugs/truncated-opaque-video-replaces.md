# A truncated FLV, WMV, Ogg, MXF or MPEG program stream replaced a complete one

State: fixed

Found with the [same bug for AVI](truncated-avi-replaces.md). On real processes, `clip replace` accepted half of a file of each type.

**Cause.** These containers are opaque content, of which the probe checked nothing.

**Fix.** One loop walks the tags, packets, pages, triplets or packs. It is an error if one of them ends beyond the file, or the stated size, data object or footer does, or if
8 KiB of zeros replace a header before a confirmed end. A file that confirms no end cannot replace a version of which it is a prefix.

None of 918 complete outputs of ffmpeg is newly refused (piped, `-ss`, `-t`, `-c copy`, audio only, one frame), nor any of 495 other files with these leading bytes.

**Wrong guesses.** The structure seemed to be enough. But ffmpeg's program streams have packs of 2,048 bytes and no end code, so a copy that stops at a block boundary is well-formed.
That needed the comparison with the current version. The first signatures also took the leading bytes of FLV or Ogg with only zeros after them for a video.

**Cost.** One read per unit, and a download of a larger current version if the file confirms no end. A recording that was stopped within a unit must be remuxed, as the error says.

**Limits.** A new export that confirms no end and is cut between two units is a well-formed shorter recording, and passes. That covers piped files, program streams, and Ogg, whose
end flag some recorders omit. A piped OP-Atom MXF file states no size for its frames. Zeros within one unit pass, and so do a Video CD's. Other containers, such as RealMedia, NUT
and ffmpeg's `asf_stream`, are not checked. Only ffmpeg's files were tried.

**Tests.** `avi::truncated_video_of_another_opaque_container_is_an_error` and `opaque` in xorcast-media, and the system test
`program_stream_that_is_cut_between_packs_does_not_replace_its_source`.
