# An unknown ID with a dot changed another clip

State: fixed

An independent model tester (media) gave the taken-down clip `goal.2` a weight, and the unknown `goal.3` a title. Both changed the FLV clip `goal`. The fix of
[CSV IDs](csv-id-spellings.md) had caused it.

**Cause.** Every unknown suffix counted as an extension of opaque content.

**Fix.** Opaque content matches only `.bin` and the extensions of the video containers whose layout is not read, such as `.flv`.

**Cost.** Other opaque files are named by their IDs alone, as in 0.3.0. A taken-down ID with a real extension was [a separate bug](taken-down-id-with-extension.md).

**Test.** `editor::media::id_with_a_suffix_that_is_no_extension_names_no_other_clip`.
