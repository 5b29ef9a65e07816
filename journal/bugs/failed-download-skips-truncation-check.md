# A truncated copy passed its check if the origins were unreachable

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. A file that does not mark its end is [compared with the current version](truncated-opaque-video-replaces.md).
With both origins stopped during that check, a truncated copy passed, and would replace the complete clip if they returned for the upload.

**Cause.** Any error of the comparison, also of its temporary file, counted as "no prefix", so that a lost clip stays replaceable.

**Fix.** The comparison is omitted only if every origin answers that its copy is missing or damaged. Any other error fails the command.

**Cost.** While one origin is down and the others have lost the clip, or if every copy fails in the middle of its download, a smaller file without an end mark needs a takedown first, unless [the manifest shows that it differs](lost-clip-not-replaceable.md). The error says so.

**Test.** `comparison_with_the_current_version_is_omitted_only_if_every_origin_lacks_it` (system) failed without the fix.
