# One damaged page of a crashed archive dropped its last confirmed write

State: fixed

A model tester, checking [the previous fix](damaged-archive-is-restored.md), cut the power after a confirmed takedown, and zeroed one page of the only archive. For 6 to 8 of 19 pages, the restore printed "No archived write is lost", and listed the clip again.

**Cause.** After a crash, redb takes a one-phase commit with a wrong checksum for an interrupted one, and returns to the previous commit. The previous fix had accepted that as an old disk, which a recovery tolerates, but a restore can have no other copy.

**Fix.** An archive commits in two phases, so a damaged commit is an error. A replica's log keeps one phase: a second sync would delay every admission, and its rollback makes the disk unchecked, so the other servers supply the entries.

**Remaining.** One bit of redb's header selects the commit, and has no checksum. Its flip after a crash was not tested.

**Test.** `zeroed_page_of_a_crashed_archive_never_rolls_its_last_write_back` in xorcast-archive.

**Cost.** A second sync for each write of an archive, which a staff write's confirmation waits for.
