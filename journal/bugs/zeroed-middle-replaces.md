# An MP4, MPEG-TS or AVI file with a zeroed middle replaced the complete version

State: fixed

An independent model tester (clients) confirmed this earlier lead. A download in several parts that stops leaves such a file. On real processes, `clip replace` accepted each type without a warning.

**Cause.** [The check for zeros](zero-filled-mp4-replaces.md) read only each MP4 track's last sample. The MPEG-TS scan skipped any bytes between packets, and the AVI check required zeros at the file's end.

**Fix.** The probe lists the runs of at least 8 KiB of zeros. A run is an error if it covers the start of any compressed MP4 sample, lies between two MPEG-TS packets, or replaces
an AVI chunk header among the frames. HLS segments get the same checks. None of 918 complete outputs of ffmpeg is newly refused, among them black, silent and constant-rate ones.

**Cost.** One more sequential read of an MP4 or MPEG-TS file. `clip segment` refuses a stored file with such a run, as for other damage.

**Limits.** Shorter runs pass, and so do zeros within one sample, [except in H.264 and HEVC](zeros-within-a-sample.md), or in uncompressed MP4 tracks, because complete files have them too. Encrypted segments are not checked, nor are CMAF byte ranges whose initialization section is another file.

**Tests.** The four of `zero_runs` in xorcast-media failed without the fix.
