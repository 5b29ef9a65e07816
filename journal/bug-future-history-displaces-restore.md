# A directory from a time of fast clocks can displace a later restore

State: open

A developer noted it with [the fix for one fast clock](bug-fast-replica-stops-restore.md). It takes four steps: a history begins while most replicas' clocks are ahead; after their
correction, a backup from before it is restored; one of its directories returns; and no majority of the replicas is running on current disks. It was not run on real processes.

**Cause.** Histories that share no directory are ordered by the time of their creation. The displaced directories are set aside, and not deleted.

**Fix.** None was attempted. Ignoring future terms would let an older directory displace such a history while it is the current one. Left to try: origins remember the
history's ID, and `xorcast restore` begins above it.

**Test.** `directory_from_a_time_of_fast_clocks_does_not_displace_a_later_restore` in raft/recovery_plan.rs is expected to fail.
