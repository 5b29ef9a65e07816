# A second restore does not name the changes of an origin that was down during the first

State: open

A developer noted it with [the fix for repeated restores](bug-repeated-restore-hides-takedowns.md). It concerns only changes that no other origin had learned of. It was not run on real processes.

**Cause.** The first restore gives the running origins a record with a later revision. The second names the changes of the latest record only.

**Fix.** None was attempted. Naming the changes of all records would advise publishing a clip that has been taken down since. Left to try: a record lists the
revisions that its history has not read, and the clips that it has decided.

**Test.** `restoration::second_restore_names_the_changes_of_an_origin_that_missed_the_first` in crates/xorcast-control is expected to fail.
