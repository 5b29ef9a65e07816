# After an upgrade had been undone with its backup, the next one stopped the venue and named the opposite changes

State: fixed

An independent model tester (recovery) upgraded, restored the earlier backup with 0.3.0, changed clips, and upgraded again. The cluster awaited a confirmation, and
`status` said to undo those changes.

**Cause.** 0.3.0 ignores the origins' catalog records, and its restore skips no write revisions. So the first upgrade's record had a revision that the state had never had.

**Fix.** The revisions that a history treats as lost begin after the time of the state's last restore.

**Limit.** Copies of 0.3.0's directories that return without `xorcast restore` are a rollback, and need a confirmation. A later tester found that `status` then still
named the opposite changes. The state and the record now have the write revision of their upgrade. If the state's is higher, only the changes made under 0.4.0 are named
(`second_upgrade_names_only_the_changes_of_the_abandoned_one`).

**Test.** `restoration::record_from_before_a_restore_by_format_version_3_shows_no_loss` is in crates/xorcast-control. The tester's script passes with and without its trigger.
