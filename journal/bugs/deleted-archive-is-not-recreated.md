# An origin kept writing to its deleted archive

State: fixed

A model tester deleted the data directory of a running origin. The unlinked archive still confirmed writes, and `status` named nothing. After a power failure it was empty, so two replicas could not serve.

**Cause.** Nothing compared the open file with its path.

**Fix.** Each transaction does, before its result counts, and so does a check every second. The origin then opens an empty archive, which the leader fills.

**Test.** `archive_whose_file_is_deleted_fails_with_and_without_a_write` in xorcast-archive. **Cost.** One `stat` for each transaction, and one a second.
