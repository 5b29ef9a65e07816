# An editor whose cluster.toml predated the second origin committed a single copy

State: fixed

Two independent model testers (clients, operator) added an origin, stopped it, and published with the earlier `cluster.toml`. The command succeeded without a warning, and the loss of one disk lost the clip.

**Cause.** The editor counted the copies against its own file's origins, and always turned off the replicas' count.

**Fix.** It turns that count off only if its file has several origins, or with `--allow-single-copy`.

**Cost.** With an outdated file, the commit waits for the added origin's copy, and fails if that takes over 30 s. A repetition then succeeds.

**Test.** The system test `editor_whose_file_lacks_an_origin_still_needs_two_copies` failed without the fix.

**After a move.** An editor uploads to the origins in its file, so it fails with an error after `config move origin`, and commits nothing. That breaks no promise: only servers and phones follow a move. `config pull` works with an editor's token.
