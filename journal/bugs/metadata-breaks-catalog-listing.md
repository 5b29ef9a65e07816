# One clip's metadata made every listing fail

State: fixed

A model tester found it on real processes. Metadata with the key `$serde_json::private::RawValue` was committed. `GET /v1/clips` then answered 500 at every replica, so no command could publish or take down a clip.

**Cause.** serde_json's `Value` parses the string under that key as JSON, with a new recursion limit. The stored text was 181 levels deep, and each response parsed it again.

**Fix.** A response copies the stored text, so a catalog that has such a clip lists again. Phones of every release do build a `Value`, so a write is refused if they would misread it: that key, or over 100 levels. A text above 64 KiB is refused before it is parsed, which would take up to 32 times its size.

**Cost.** None.

**Test.** `metadata_is_stored_as_given_or_refused`, `stored_metadata_of_any_depth_is_listed`.
