# A cut MKV or MPEG-TS file passed as one with a long last frame

State: fixed

An independent model tester (media) replaced complete clips with three cut files: a piped MKV with a picture track, one with a long caption, and
an MPEG-TS file with leading audio and one frame. 44745ff, which accepts long last frames and still pictures, had caused it.

**Causes.** Any track's frame duration extended a Matroska file's end, and any audio made a single MPEG-TS frame a still picture.

**Fix.** Only the last block's own track counts, and a file that ends within an element gets the duration of its frames. A still picture needs audio after its timestamp.

**Cost**, by reasoning. A complete piped MKV cannot replace a version of its length if its long last frame outlasts another track's later blocks, or precedes padding.
An MPEG-TS file whose only picture follows all of its audio is refused.

**Limits.** A cut exactly after a block that lasts to the stated end is not detected, nor one before the second frame that already has later audio. No independent tester has tried this fix.

**Tests** in xorcast-media's file_ends.rs: `long_frame_of_another_track_hides_no_truncation_of_a_matroska_file`, `long_caption_hides_no_truncation_of_a_matroska_file` and
`transport_stream_with_leading_audio_that_is_cut_after_one_frame_has_no_samples`.
