# A publication above 64 MiB of manifests and posters was not atomic

State: fixed

Found by a model's audit of the manual, which had narrowed "all clips or none". 600 typical clips took several commits, and an interruption left
some of them replaced.

**Cause.** One request is one log entry, and has at most 64 MiB.

**Fix.** A request can be one part of a batch. The state stores earlier parts without effect (staged_parts.rs), and the last applies them all as one
command. Stored parts are dropped at the end of a match, do not outlast the configuration that they were checked against, and yield to later
ones beyond the size of one catalog. The editor then sends all parts again, at most five times.

**Cost.** An interrupted batch stays in the state and its snapshots until then, so the catalog's memory can double. The stored format has the
parts. `EditorError::PartialCommit` is gone. `clip segment` still commits every 1,000 clips, on purpose.

**Tests.** `api_writes::batch_commits_all_of_its_parts_or_none` in crates/xorcast-control, and
`interrupted_batch_changes_no_clip_and_its_repetition_changes_all`, whose earlier form asserted the partial commit.
