# A clip whose only origin is down cannot be replaced by a smaller piped file

State: fixed

**Fix.** The check of the length uses only the catalog ([one validation](../one-validation.md)). The tests are `check_of_a_shorter_video_needs_no_origin` and `clip_that_every_origin_has_lost_can_be_replaced`. The rest of this file describes release 0.4.0.

An independent model tester (catalog) found it on real processes. While a clip's only origin was down, a smaller, unrelated MKV file without an end mark could not replace it.

**Cause.** A regression of [an earlier fix](failed-download-skips-truncation-check.md): the comparison with the current version needed its download, or every origin's answer that it is lost.

**Partial fix.** If the download fails, the editor hashes the stripes that the file covers, and compares them with the replicas' manifest. One that differs proves that the file is no truncated copy.

**Rejected.** Counting an origin that is down as having lost the clip would let a truncated copy replace the complete one.

**Cost.** An editor's token can read `GET /v1/manifests`.

**Remainder.** A file that covers no stripe, or differs only after the last one that it covers, still needs the origin or a takedown, as the error says. A stripe is 1/`stripe_count` of a segment, or of a clip without segments. Nothing but the origin's copy describes a shorter range.

**Tests.** `only_an_unrelated_file_passes_the_comparison_while_no_origin_sends_the_current_version` (system) failed without the fix. `manifest_distinguishes_a_prefix_from_a_short_unrelated_file` (editor) is expected to fail.
