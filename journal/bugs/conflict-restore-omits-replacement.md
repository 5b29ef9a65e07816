# After a conflict, a restore did not list a replacement that it discarded

State: fixed

A model tester found it. Two histories each replaced one clip, with different files. `restore --prefer-origin 0` listed only "the latest allocation".

**Cause.** The comparison used content IDs, and diverged histories assign the same ID and version number to different files. Placement records were compared by their sequence in the same way.
The list also lacked whatever nobody had thought of: a changed media type, a resumed renewal of tokens, the current match's statistics, issued phone tokens, and the configuration of the losing history.

**Fix.** Manifests and records are compared. The patterns in `state/lost_writes.rs` name every field of the state, the catalog and a clip, so a new field does not compile until it is compared or excluded.
A source that lags behind another is not listed, because its writes can have been overridden. A backup gives way to an archive only if neither has a write that the other lacks.

**Test.** `lost_writes_of_a_diverged_history_include_another_file_under_the_same_identifiers` and `lost_writes_include_a_phone_token_and_an_enrolment_with_the_same_sequence` in `xorcast-control`.

**Cost.** A backup that lacks only phone tokens or the current match's statistics now needs `--accept-data-loss`. It used to give way to the archive.
