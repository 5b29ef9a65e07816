# A directory from a time of fast clocks can displace a restore at which no origin ran

State: open

A developer noted it with [the fix for running origins](bug-future-history-displaces-restore.md). It was not run on real processes. It takes four steps:

1. History A begins while most replicas' clocks are ahead.
2. After their correction, an earlier backup is restored on empty directories, while no origin that remembers A runs. This begins history B, with a lower ID.
3. One directory of A returns after A's time has passed, or most of them return at any time.
4. No majority of the replicas runs on current disks of B, for example after a reboot.

The cluster then continues A, without the writes that B has acknowledged. B's directories are set aside, and not deleted.

**Cause.** Histories that share no directory are ordered by their terms, which begin at the time of their creation.

**What cannot be fixed.** Suppose that no node of A has reached B. The replicas then have the same positions as after this sequence with correct clocks: B runs first,
A is restored later, and B's directories return. There A must win, so any rule on the positions loses one of the two. Before A's time has passed, its terms show that its
clocks were wrong, but not whether it ran before or after B. Only the operator knows.

**Options.** None of these was built.

| Evidence | Result |
| --- | --- |
| The number of directories | Rejected: two old directories that return would displace a later restore, with correct clocks too |
| Any future term loses | Rejected: one old directory would displace A while A is the current history. It does nothing once A's time has passed |
| A restore waits for an origin | Rejected: it refuses restores that work today, and an origin that has missed A shows nothing |
| The time of a log's last write | Left to try. It would cover a B that has written after A's last time. Positions do not have that time |
| An origin that returns during B | Left to try, and it would cover most cases. Its record has A's ID, so B's leader could move to a term above A's before it replaces the record. Today only a starting replica skips terms |

**Tests.** `restore_without_origins_is_kept_after_the_time_of_the_fast_clocks_has_passed` and
`restore_without_origins_is_kept_when_most_directories_from_a_time_of_fast_clocks_return` in raft/recovery_plan.rs are expected to fail.
