# After a restore of a backup without phones, a takedown changed the layouts of stored clips

State: fixed

An independent model tester (operator) restored a backup from before the first enrolment, and repeated a takedown. Phones downloaded stored pieces again.

**Cause.** Layouts were fixed only while the state had an enrolled phone.

**Fix.** [The versions from before a restore](empty-cluster-freezes-layouts.md) keep theirs too.

**Cost.** After a restore that precedes the first phone, a new forecast changes only the prefix lengths of those versions.

**Test.** `restoration::restore_of_a_backup_without_phones_changes_no_layout` in crates/xorcast-control.
