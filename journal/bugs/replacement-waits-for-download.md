# Replacing an MPEG program stream first downloads the whole current version

State: fixed

An independent model tester (publishing) found this regression of the check for truncated copies. In `live` with a cap of 8 Mbit/s, replacing 30 MB with an unrelated 1 MB took 31.5 s instead of 0.2 s.

**Cause.** ffmpeg's program streams do not mark their end, so each smaller one was compared with a complete download.

**Fix.** The check compares the first 64 KiB. Only if they are equal does it download as many bytes as the new file has.

**Cost.** The hash of the clip does not cover a partial download, so the comparison relies on the origin's own checks.

**Limit.** Any download waits about 10 s for a paused origin before it tries the next. A file with the same first 64 KiB waits for its own size.

**Test.** The system test `unrelated_program_stream_replaces_a_version_without_its_download` failed without the fix.
