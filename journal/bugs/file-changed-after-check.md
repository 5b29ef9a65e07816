# A file that changed during `publish` was committed corrupt

State: fixed

An independent model tester (editor) exported an HLS video and a fragmented MP4 file again while earlier clips uploaded. The command exited with 0, and the
clips decoded to 142 and 0 of 250 frames. A plain MP4 file that grew failed with only "Broken pipe".

## Cause

The check recorded byte ranges, an index and playback times. The upload opened the paths again, joined whatever they then held with those, and hashed the result.

## Fix

Each source file's inode, size and modification time are recorded before its first read. The check ends by hashing the clip's bytes and comparing those states, so
the hash belongs to the bytes that were probed. The upload compares the states before and after the transfer, and the manifest's hash with the checked one. Any
difference is an error that names the file, before the commit. The hash covers a write that keeps the size and time; the state covers a file that only grows.

A copy of each file at the check would need the whole batch's size in `$TMPDIR`, and would still mix two exports of an HLS video.

## Cost

The check reads every file once more. An HLS recording that is still being written is refused.

## Test

`editor::media::integrity::file_that_changes_after_its_check_is_not_committed`. Without the fix, its first case was committed. The reproduction exits with 0, with and
without its trigger.

## A change after the upload

An independent model tester (clients) let a copy finish after its own upload, while other files uploaded. Its first 14% replaced the good version. The states of
all files are now compared once more before the commit, and the test has that case.
