# Reading the layout of MP4 and MOV files

A segment is verified as a whole, so the first one must hold everything that a player reads before its first second. One
missing block stalls the player until that block's segment is due, up to 18 s later.

## The parser

Each candidate read 16 files from ffmpeg 5.1: `moov` first and last, five fragmented forms, an edit list, uninterleaved tracks,
and MOV with AAC, PCM, ProRes and a time code.

| Crate | Result |
| --- | --- |
| `mp4` 0.14.0 | Rejects both MOV files with AAC. Counts 1,024 of 1,703 samples when `moov` and fragments both have some. |
| `shiguredo_mp4` 2026.5.0 | Rejects the same two. Its file demuxer skips fragments. |
| `mp4parse` 0.17.0 | Rejects the ProRes file for its audio description. MPL-2.0. |
| `re_mp4` 0.5.1 | Reads all 16, but builds one record per sample: 1.1 million for 25 s of PCM audio. |
| `mp4-atom` 0.17.0 (chosen) | Reads all 16, and decodes single boxes. It leaves the arithmetic of the sample tables to us. |

Every rejection came from a codec description, which we do not need. We therefore walk the containers and decode only the
timing and position boxes. Samples are handled as runs, and their times are kept per 32 KiB block. A file of 1.0 GB and 48 minutes
is probed in 12 ms, and `clip publish` of it peaks at 24 MB.

## What players read

The test bench is a server that sends only the first segment and then stalls. The first model was "each sample at its time,
and the headers at 0". Each row below is a correction to it.

| Observation | Rule |
| --- | --- |
| Chromium reads aligned blocks of 32 KiB, and waits instead of seeking for up to 5 (from its source) | Whole blocks; gaps of up to 6 join the earlier segment |
| Unless a `sidx` box covers the whole file, ffmpeg reads every `moof` box when it opens the file | They are all in the first segment. Beyond 256 extents, the shortest gaps join it too. |
| ffmpeg reads in file order unless two tracks differ by over 1 s | A block is due with any later block of up to 1 s earlier |
| With fragments of 4 s, each its video and then its audio, ffmpeg stalled although the audio was in the first segment. It reads through any gap below its socket's receive buffer, and strace showed that buffer growing from 131 kB to 1.9 MB after about 300 kB. | Gaps of up to 10 s between samples close, above 64 kB/s |
| Wrong guess: that Chromium, with the same demuxer, behaves alike at low rates. Version 156 showed no frame of two fragmented files at 38 kB/s. It never jumped to the other track, not with 3 MB of audio read and the video 2 MB further on. | Gaps of up to 15 s close, at any rate |

Closing every gap would put all video of a file whose audio comes last into the first segment, so that no player starts early.
Such a file keeps its gap, and publishing warns about it.

With these rules ffmpeg starts 12 layouts from the first segment (a test), and Chromium showed a frame and played at least 1.08 s of all 17 files
tried. The first segment of a 20 s clip at 2.8 Mbit/s:

| Layout | Share |
| --- | --- |
| `moov` first; last or MOV | 5.2%; 5.5% |
| Audio first, uninterleaved | 6.4% |
| Fragments of 0.5 s with a `sidx` box | 6.9% |
| Fragments of 4 s | 18.2% |

Blocks cost small files most: the same figure is 10 to 12% for 1 MB and 25 s, and 62% with fragments of 10 s.
AVPlayer and ExoPlayer were not tried.

## Fragments without an index

With fragments of 0.5 s at 2 Mbit/s, the `moof` boxes and the gaps between them put the whole file into the first segment. Smaller
blocks cannot help, since players read through short gaps. Serving the file without ranges would stop the scan, but also every seek.
So the editor changes the file, if that at least halves the first segment and the file is not stored already.

| Attempt | Result |
| --- | --- |
| `sidx` boxes with one reference per group of pictures | ffmpeg skipped the fragments without a reference after a seek, and decoded garbage |
| One reference per fragment, those without a sync sample timed like the next sync sample | Right for `empty_moov`. With one `moof` per track, a stale audio packet; with `styp` or old `sidx` boxes between fragments, other frames after a seek to 0. Both could be fixed, the second by deleting those boxes. |
| The same, with samples in `moov` | ffmpeg stopped at the first `sidx` box; a trailer that only the last box covers fixed that. It then gave one audio packet a duration of 29 s, and Chromium stalled at 0.5 s for 16 s. An index after the first fragment only moved that packet. |
| Ordinary sample tables (chosen): the old `moov` box and the fragments become one `mdat` box, and a new `moov` box follows | No sample moves, and players see the common layout. Nine fragmented forms have the same packets in ffprobe, and play and seek in Chromium. Under an origin cap that needs 9.4 s for the file, ffmpeg starts after 0.4 s. |

The wrong guess was that the smaller change to the file was the safer one. Encrypted files and edit lists of several parts stay as they are.

The advice to remux compared the first segment with the mean bit rate, so a busy opening got it, even after remuxing. It now compares
with the bytes of the first 6 s of samples. Chapter tracks and delayed tracks no longer cause it.

## Matroska and MPEG-TS

`mkv-element` and `mpeg2ts-reader` were chosen because they decode single headers at a known offset; no others were tried. Matroska is walked flat,
block by block, so a live recording without sizes or a duration works. Its cues and tags are in the first segment. So are 2 s of an MKV file: Chromium showed no frame with
1.5 s of H.264, and in the demo waited 1.2 s for the second segment. WebM starts with 1.1 s. A transport stream
is timed by its video's decode times less 1 s, the skew that the standard allows, and its last 250 kB are in the first segment,
because ffmpeg reads them to find the duration. So are its first 6 s, up to 5.5 MB: ffmpeg showed no frame with 5.0 s of a file,
and did with 5.2 s. The first test missed that.

## Damage

A box or sample that ends beyond the file is an error, as is a missing table. Bytes after a complete unfragmented movie are
accepted, because cameras append them. Two kinds of damage pass: wrong bytes inside the media data, and a new clip that ends
exactly between two fragments and [marks no end](bugs/mp4-cut-between-fragments.md).

## Types and replacement

A signature of fewer than 28 bits would misname random content: the 15 bits of AAC alone would match one in 55 catalogs of 600
random clips. Those signatures need the extension to agree. Recognized content can be replaced only by its own kind. For opaque content the extensions are compared,
so random bytes named `.jpg` do not replace random bytes named `.mp4`. A clip that was stored without a type is downloaded and
probed before anything but a video replaces it.

Publishing an unchanged file could have segmented it. That would let a routine command discard every phone's pieces during a match, so
only `clip segment` does.
