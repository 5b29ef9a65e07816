# `/clips/{id}` served another clip while the listing lagged

State: fixed

An independent model tester (clients) published `goal.webm` beside the MP4 clip `goal`. A phone that had just started, or whose downlink had stalled for 1 s, answered
`/clips/goal.webm` with 200 and the bytes of `goal`. 0.3.0 does the same.

**Cause.** `Catalog::resolve_name` returned only the stem if the listing had it and lacked the exact ID. The gateway synchronizes the listing only for a name with several meanings.

**Fix.** An exact ID is always the first candidate.

**Cost.** A read whose name adds an extension to the ID waits for one more round trip and a Raft barrier.

**Test.** `phone::current_version::unlisted_id_that_ends_with_an_extension_names_no_other_clip` failed without the fix.
