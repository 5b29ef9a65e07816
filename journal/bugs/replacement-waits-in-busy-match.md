# Replacing a clip with a piped file waits for minutes in a busy match

State: fixed

**Fix.** No check downloads a file any more ([one validation](../one-validation.md)). An origin reports what a stored file holds, outside the cap. `unrelated_program_stream_replaces_a_version_without_its_download` covers it. A download by `clip segment` still has the priority of a fill, so the test of that priority is removed. The rest of this file describes release 0.4.0.

An independent model tester (clients) found it on real processes. While six phones kept the origin's cap busy, `clip replace` with a shorter, unrelated piped MKV file took 123 s and 228 s instead of 0.1 s.
The old version is served meanwhile, and no promise is broken.

**Cause.** The [check for a truncated copy](replacement-waits-for-download.md) downloads 64 KiB of the current version. An editor's download has the fill's priority, so it gets nothing while accepted requests use the cap.

**No fix was attempted.** A higher priority would take capacity that admission has promised to requests. Asking `differs_from_manifest` first would avoid the download only for a file that covers a whole stripe.

**Test.** `editor_download_progresses_while_requests_use_the_cap` is expected to fail.
