# A restore replayed a damaged archive

State: fixed

A model tester flipped one bit of six takedowns in the archive of a running origin. The restore chose that archive, printed "No archived write is lost", and listed the clips again.

**Cause.** redb verifies its pages only when it opens a file, and entries had no checksum of their own.

**Fix.** A running archive verifies its whole file before each read. Each entry also has a checksum in a further table, which 0.5.0 ignores, because a write gives a damaged page a valid checksum when it copies it. After a failed read the archive stops confirming writes, and `status` names it.

A model's review also found that `restore --archive` opened the file for writing, and repaired it in place, even with `--dry-run`. It is now opened read-only. redb refuses that after a crash, so such a file is repaired in memory.

A replica's log keeps [one-phase commits](damaged-last-commit-is-restored.md). Its entries have only redb's checksums, which each start verifies; a running replica serves every read from memory.

**Tests.** `tests::file_faults` in xorcast-archive.

**Cost.** An archive's transaction writes one more table. Its start reads the log once more, and a restore from a crashed origin's file holds that file in memory.
