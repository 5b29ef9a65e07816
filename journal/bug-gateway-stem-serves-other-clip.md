# The gateway serves another clip for a taken-down ID

State: open

An independent model tester (clients) found it on real processes. After a takedown of `goal.mp4`, the gateway's `/clips/goal.mp4` serves the clip `goal`, if it exists.

**Cause.** `Catalog::resolve_name` falls back to the stem, and the listing has no taken-down IDs.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
