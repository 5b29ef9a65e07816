# A read error in a symbol log failed the request

State: fixed

A model found this by reading the fix of [bugs/damaged-download-is-late.md](damaged-download-is-late.md), and a test confirmed it.
If a download's file was damaged and the log of an already decoded segment could not be read, the request failed with a storage error. Before that fix, the phone downloaded the clip again.

**Cause.** The second decoding reads the old logs, and any I/O error of a job failed its download. A read error in the first decoding, a correction, a seek or an audit did the same.

**Fix.** A job reports a failed read of the log as `LogUnreadable`, and the phone collects that segment again in a new log. Its decoded stripes and the other segments remain.
This counts toward the segment's limit of two restarts, after which the request fails with the read error. A full disk, which a read can report for a deferred write, still fails it at once.

**Cost.** The segment is downloaded again, which can make the request late. On a disk that fails every read, a request fails after three downloads of a segment instead of one.

**Tests.** `unreadable_log_of_a_decoded_segment_is_collected_again_for_the_second_decoding` and `unreadable_log_fails_the_request_after_two_restarts_or_on_a_full_disk` failed without the fix.
A truncated log did not show the bug on real processes, probably because selecting a stripe writes its last block again and so extends the file.
