# A later backup, restored after a confirmed earlier one, revived a replaced file without naming it

State: fixed

An independent model tester (restore) restored and confirmed a backup without a clip, and then restored one with its first file. `status` named no clip, and a phone got that file.

**Cause.** After the first confirmation, the origins' record had the later file only as a retained one, and only current files counted as a replacement.

**Fix.** If the record has a later change of the clip and no current file, its retained files are compared with the backup's.

**Cost.** None.

**Test.** `restoration::restore_names_a_replacement_that_a_confirmed_restore_of_an_earlier_backup_has_dropped` in crates/xorcast-control failed without the fix.
