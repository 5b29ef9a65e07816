# An added index broke uncompressed audio, and dropped sample groups

State: fixed

An independent model tester (editor) published a fragmented MOV file with PCM audio. In ffmpeg 5.1, all audio packets of the clip had times from 0 to 0.012 s,
and a seek gave no sound. Reading gave two more faults: the index dropped sample groups, and a start offset counted as duration.

## Cause

The tables had one sample per packet of 1,024 frames, and ffmpeg gives each PCM sample of a table one tick. The new `stbl` box kept only the descriptions. The
duration was the end of the last edit.

## Fix

A file gets no index if tables cannot say all that its fragments say: uncompressed audio, or fragments with sample groups, subsamples or auxiliary information.
The groups in `moov` are kept. The duration starts at the first sample.

The suspicion that an index shifts frames by up to 80 ms does not hold for the layouts in the tests. ffmpeg 5.1 delays a track with negative composition offsets
when it reads fragments; the indexed file has the frame times of the source. The tester's 40 layouts were not run again.
After a second report, five CMAF, ismv and `delay_moov` files were published: in each clip, the first video and audio frames have the source's times. The
21 ms are the audio encoder's priming frame, which ffmpeg drops only from a file with tables.

## Cost

Such a file starts as late as any fragmented one. A file that 0.3.0 indexed can get other bytes, and so one new version at its next publication.

## Test

The tests of `indexing` in `xorcast-media`. `added_index_starts_a_fragmented_file_early_and_changes_no_frame` again compares the decoded video and the audio
packets, at the start and after two seeks. The reproduction exits with 0, with and without its trigger.
