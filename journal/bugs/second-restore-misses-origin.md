# A second restore did not name the changes of an origin that was down during the first

State: fixed

A model developer noted it with [the fix for repeated restores](repeated-restore-hides-takedowns.md). It concerned only changes that no other origin had learned of.

**Cause.** The first restore gave the running origins a record with a later revision, and the second named the changes of the latest record only. If the second
backup was from after the first restore, the other record was not compared at all, so its files were not retained either.

**Fix.** The state and the record have a revision for each clip: that of its last known publication or takedown, also a lost one. For each clip, the record with
the highest one counts, and among equal ones the latest record.

**Rejected.** Naming the changes of all records would advise publishing a clip that has been taken down since.

**Cost.** One ID and one integer in the state and the record for each clip ID that has ever been published.

**Tests.** In crates/xorcast-control, `restoration::second_restore_names_the_changes_of_an_origin_that_missed_the_first` failed without the fix.
`restore_names_the_last_change_of_each_clip_from_the_records_of_two_histories` covers both backups, both orders of the records, and conflicting changes.
