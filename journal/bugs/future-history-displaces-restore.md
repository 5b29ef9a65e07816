# A directory from a time of fast clocks displaced a later restore

State: fixed

A developer noted it with [the fix for one fast clock](fast-replica-stops-restore.md). It took four steps: a history begins while most replicas' clocks are ahead; after their
correction, a backup from before it is restored; one of its directories returns; and no majority of the replicas is running on current disks.

**Cause.** Histories that share no directory were ordered only by the time of their creation.

**Fix.** An origin's record has its history's ID. A replica that begins a history from a backup, or after a majority of the directories has been replaced, reads the running origins
and selects a higher ID. Independently, a log or backup with a future term does not displace a majority that has kept its directories of an unrelated history without such terms.

**Rejected.** Ignoring all future terms would let one older directory displace such a history while it is the current one.

**Limit.** If no origin runs at the restore, nothing links the two histories. [That case is open](future-history-without-origins.md).

**Cost.** An origin whose host does not answer delays such a start by 2 s.

**Tests.** `operations::replaced_directories::restore_follows_a_history_from_a_time_of_fast_clocks`, and
`directory_from_a_time_of_fast_clocks_does_not_displace_a_later_restore` in raft/recovery_plan.rs, failed without the fix.
