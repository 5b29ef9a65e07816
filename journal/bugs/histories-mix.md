# A backup or directory from before a restore erased writes, or made a replica diverge

State: fixed

Two independent model testers (storage, operator) restored an earlier backup, wrote, and then gave one replica a later backup of the
abandoned history. That replica answered from another state, or its higher term replaced the state of all, or no leader was elected
while `status` exited 0. The operator tester later found that one outdated surviving replica cancelled a restore's confirmation.

## Cause

A restore continued at the backup's term and index, so two histories had the same log IDs. A first start on empty directories, and a
start on old copies of all directories, fork the log in the same way.

## Fix

- Each of these events begins a *history* (`raft/lineage.rs`). Every request between replicas names its history, and is refused by another.
  One replica creates it, after answers from all (`raft/recovery_plan.rs`).
- A history's terms start at the Unix time in milliseconds, so log IDs order backups and directories of different histories. A running
  majority wins whatever the clocks say.
- `restore` only stores the backup. It takes effect, at an index that is the Unix time in microseconds, if no replica has a later log.
  If a minority's log overrides it, the restore's safeguards still apply.
- A directory with entries that the cluster's history lacks is moved into a subdirectory, and the replica starts empty.
- `status` fails without a leader, and shows the problems of every replica.

Raising the term alone is not enough: openraft takes every index up to a follower's snapshot as matching. Raising the index too
would cover a restore, but not the return of all earlier directories followed by one later one.

## Cost

The messages between replicas and the database have a new field. A surviving minority restarts within its process when the others
return with new disks. Directories that 0.3.0 wrote have no history: one from before a restore by 0.3.0 is recognized only if its
last log ID is higher than the cluster's was at the upgrade.

## Tests

`operations::histories`: `backup_of_an_abandoned_history_displaces_no_newer_state`,
`directories_of_an_abandoned_history_are_set_aside_even_as_a_majority` and `minority_that_overrides_a_backup_needs_the_confirmation_too`
fail on 0.3.0.
