# Truncated files of an HLS video replaced a good one

State: fixed

An independent model tester (editor) cut a CMAF segment or `init.mp4` in half. `publish` exited with 0, and the new version had 125 or 0 of 250 frames. A cut
transport stream, a cut playlist and an HTML error page as a segment passed too. The same tester saw a complete fragmented MP4 file refused for trailing zeros.

## Cause

The archive's builder read only each file's signature, and required one byte.

## Fix

| File | Check |
| --- | --- |
| CMAF | Every top-level box and `sidx` range lies in the file; an initialization section has `moov`; a segment has `mdat`, also after its last `moof` |
| MPEG-TS, also as a clip of its own | It ends with a whole packet |
| AES-128 with a key file | The key has 16 bytes, and the last block decrypts to valid padding. The length alone would pass a cut at a disk block. |
| Unknown content | An error if it is markup, or named like MPEG-TS or MP4 |
| Playlist | No tag lacks its URI or closing quote, and the type `VOD` has its end tag |

Fewer than 8 KiB of zeros may follow a fragmented MP4 file or a transport stream. More are taken for the rest of an unfinished copy.

These checks do not see a cut exactly between packets or fragments, wrong bytes within media data, or damage under a key that only a player can get. One in
about 256 cuts of a ciphertext at a block ends in valid padding.

## Cost

A transport stream whose recorder was killed within a packet is now refused, with the command that completes it. A test had asserted that it passes.

## Tests

`editor::media::integrity::damaged_file_of_an_hls_video_does_not_replace_it` has 13 kinds of damage, and
`file_ends::padding_is_accepted_but_the_zeros_of_an_unfinished_copy_are_not` the trailers. Without the fix, each failed at its first case. Both reproductions exit with 0.

## Five more kinds

An independent model tester (clients) found that these still replaced a good video:

| Damage | Check |
| --- | --- |
| A cut segment under a key server's key | AES-128 yields a multiple of 16 bytes |
| Packed AAC audio, cut or zeroed | ADTS frames and ID3 tags fill the file |
| A playlist without a type, cut after a line | It has no end tag |
| An MPEG-TS segment, cut between packets | Its timestamps cover over 1 s less than `EXTINF` |

A recording has no end tag either, and a silent slide show has few timestamps. The last two signs are therefore a warning, and an error only if the current
version is longer than what remains. `truncated_audio_ciphertext_or_playlist_without_a_type_does_not_replace_an_hls_video` has all five. A cut within a
segment's last second still passes. [Other formats](truncated-cmaf-and-audio-segments.md) and [still pictures](hls-stills-taken-for-truncation.md) followed.
