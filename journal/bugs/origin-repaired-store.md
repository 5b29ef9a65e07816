# An origin that had repaired its deleted store could not restart

State: fixed

Found by an independent model tester (storage). The origin copied its clips back into a deleted data directory, and refused that directory at its next start.

**Cause.** It recreated only the subdirectories, and a directory without `lock` counted as another program's. So did a backup of the documented files.

**Fix.** Before it stores a clip, the origin recreates and locks `lock`, and writes `format`. A directory without `lock` opens if its file names are a
store's, so existing repaired stores and backups do too. One with other files in `temporary/` is still refused.

**Cost.** Two `stat` calls per stored clip.

**Tests.** `origin_restarts_after_it_has_repaired_its_deleted_directory` and `store_without_its_lock_file_opens_and_another_directory_does_not` in
crates/xorcast-origin/tests/server/recovery.rs fail without the fix. The tester's script passes with and without its trigger.
