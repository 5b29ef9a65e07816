# An interrupted creation left a database that never opened

State: fixed

A model tester killed an origin and a replica at the first sync of a new `log.redb`. Every later start failed with "magic number mismatch".

**Cause.** The file was created under its final name.

**Fix.** `DatabaseFile`, which both servers use, creates `log.partial`, and renames it once redb has initialized it. The next start replaces a partial file.

**Test.** `database_gets_its_name_only_when_it_is_complete` in xorcast-archive. **Cost.** None.
