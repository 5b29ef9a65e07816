# Configuration and sidecar files were published, and a transport stream was not

State: fixed

An independent model tester (editor) published a directory with `rclone.conf`, `goal.mp4.md5` and five similar files, and got eight clips. The checksum answered for
`/clips/goal.mp4`. `goal.srt` failed the whole command instead. In another directory, `save.ts` beside `goal.m3u8` was skipped, and the playlist got the directory's name.

## Cause

Only 22 extensions were skipped. Every MPEG-TS file beside a playlist counted as a segment.

## Fix

No list is complete, so two rules back the longer one. A file without a media extension is skipped if it is named after a media file, or if it is text and the tree has
video or audio. Publishing only known media was rejected, because the manual allows any content. A transport stream is a leftover segment only if its name differs from
that of a listed segment in nothing but digits.

## Cost

A document, archive or text file in a directory must now be named in the command to be published. The warning lists it.

## Test

`crates/xorcast-editor/tests/directories.rs`; both tests failed without the fix. Both reproductions exit with 0, with and without their triggers.

## Other extensions

An independent model tester (clients) still got `secrets.tgz`, `fees.xlsm`, a backup and `goal.en.vtt` published. Beside video or audio, a file without the
extension of a media type or `.bin` is now a clip only if its content is recognized media. Elsewhere, the signatures of archives, documents and backups are
skipped. A subtitle file can have a language suffix. `unknown_formats_beside_videos_and_archives_anywhere_are_no_clips` tests this. The first test had expected
two unknown files beside videos to be clips; they must now be named in the command.
