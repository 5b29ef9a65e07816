# A truncated AVI file replaced a complete one

State: fixed

Found by reading the code. On real processes, `clip replace` took the first half of an AVI file as a new version, and did not warn of the truncation.

**Cause.** AVI is opaque content, of which nothing was checked.

**Fix.** The probe walks the chunks. It is an error if a list, frame or index ends beyond the file, if an OpenDML super index points beyond it, or if zeros replace the
last 8 KiB or more of the frames. Placeholder sizes, padding and trailers pass. The same command now fails, for a piped file too.

**Cost.** One read per chunk. A recording that was stopped within a frame must be remuxed, as the error says.

**Limits.** A piped file states no size, frame count or index. If it is cut between two frames, it has the bytes of a shorter recording, so no check can tell them apart.
Up to three further bytes, or zeros, pass as a trailer. [Other opaque containers](truncated-opaque-video-replaces.md) have their own checks.

**Tests.** `avi` in xorcast-media. The three tests of truncated files failed without the fix.
