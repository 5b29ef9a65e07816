# A directory from a time of fast clocks can displace a restore at which no origin ran

State: fixed

A developer noted it with [the fix for running origins](future-history-displaces-restore.md). It takes four steps:

1. History A begins while most replicas' clocks are ahead.
2. After their correction, an earlier backup is restored on empty directories, while no origin that remembers A runs. This begins history B, with a lower ID.
3. One directory of A returns after A's time has passed, or most of them return at any time.
4. No majority of the replicas runs on current disks of B, for example after a reboot.

The cluster then continues A, without the writes that B has acknowledged. B's directories are set aside, and not deleted.

**Cause.** Histories that share no directory are ordered by their terms, which begin at the time of their creation.

**What cannot be fixed.** Suppose that no node of A has reached B. The replicas then have the same positions as after this sequence with correct clocks: B runs first,
A is restored later, and B's directories return. There A must win, so any rule on the positions loses one of the two. Before A's time has passed, its terms show that its
clocks were wrong, but not whether it ran before or after B. Only the operator knows.

**Options.**

| Evidence | Result |
| --- | --- |
| An origin that returns during B | Built. Before B replaces the origin's record, its leader campaigns in a term above A's. Records now have the term, so that a later restore exceeds it too |
| The time of a log's last append | Built. A majority that has kept its directories, and has appended after the end of an unrelated log, is not displaced by that log. Future times do not count |
| The same for a minority | Rejected: one wrong clock on one old directory would displace a running history |
| The number of directories | Rejected: two old directories that return would displace a later restore, with correct clocks too |
| Any future term loses | Rejected: one old directory would displace A while A is the current history. It does nothing once A's time has passed |
| A restore waits for an origin | Rejected: it refuses restores that work today, and an origin that has missed A shows nothing |

**Failed attempt.** The leader first entered that term with a vote request for itself. openraft then keeps its leader state, and panics.

**What remains.** No origin that remembers A's last history has run during B, and either B has lost most of its directories, or A's time has passed since B's last append.

**Cost.** One election, after which B's terms are in the future too, and one more key in each transaction that appends to the log. Most directories of an abandoned history can now displace a restore
if a wrong clock has put their last appends between the restore's last append and the reboot.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. Each restore creates a generation that records which ones it replaces. No clock orders two logs: a replaced one is set aside, and an unrelated one stops the cluster.

**Test.** In `operations::archives` (system), `directories_from_a_time_of_fast_clocks_displace_no_restore_without_origins`.
