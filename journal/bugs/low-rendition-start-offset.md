# After an upgrade, an unchanged low rendition with a start offset was refused

State: fixed

An independent model tester (media) repeated a `publish` of 0.3.0, and the whole command failed.

**Cause.** The original kept its stored duration, which [included the offset](index-changes-playback.md). The low rendition was measured again, without it.

**Fix.** Beside a stored original, a low rendition's duration includes its start offset if that is closer. An unchanged one keeps its stored segments.

**Test.** `editor::media::low_rendition_matches_a_stored_duration_that_includes_the_start_offset`.
