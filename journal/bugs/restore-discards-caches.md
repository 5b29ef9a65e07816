# After a restore, phones that had enrolled since the backup deleted their caches

State: fixed

An independent model tester (storage) restored a backup from before 20 phones had filled. The recorded pieces fell from 61,560 to at most 3,078.

**Cause.** The restored state gave each phone the lowest free role, and a phone discards the pieces of another role.

**Fix.** `Enrol` names the role of the stored pieces, and the state adopts it. If the state had another role for that phone, it drops the
phone's records, and the phone reports all of its own.

**Cost.** `Enrol` and `Assignment` have new fields. Two phones of a cell can share a role, if a new phone drew it before its earlier holder
returned, as after a change of seats.

**Tests.** `operations::restores::phone_that_enrolled_after_the_backup_keeps_and_reports_its_pieces` fails without the fix.
`claimed_role_replaces_another_and_its_records_unless_it_is_out_of_range` in crates/xorcast-control covers the state. The tester's script passes
with and without its trigger.
