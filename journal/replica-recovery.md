# Restarting a replica on an empty or old disk

[timelines.md](timelines.md) has since added two ways to start without one replica, and removed the floor of a replica with local evidence.

## Problem

Raft assumes that a replica remembers its vote and every entry that it acknowledged. Suppose that replicas 0 and 1
commit a placement report while replica 2 is down. Replica 1 then comes back with an empty disk, or with yesterday's
copy, and replica 0 is down. Replicas 1 and 2 are a majority, elect a leader, and the report is gone. Two wiped replicas
that initialize a cluster automatically lose everything.

An empty disk is easy to detect. An old copy is not: it is a consistent database, and replica 2 knows nothing that
contradicts it. By their data alone, the two replicas cannot tell this case from an ordinary restart with one replica
absent, in which they should elect a leader.

## Options

Only the last one was built; the others were rejected on paper.

| Option | Empty disk | Old copy | Two of three wiped | Restart of a process while another replica is down |
| --- | --- | --- | --- | --- |
| openraft's `allow_log_reversion` alone | loses data | loses data | second cluster | works |
| Rejoin under a new node ID: learner, then membership change | safe | undetected, loses data | no majority, ever | works |
| A new node ID at every start | safe | safe | no majority, ever | waits; after a restart of all replicas, no voter is left |
| Ask every other replica for its vote and last log ID at every start | safe | safe | recovers from the survivor | waits |
| **The same, but do not wait if there is local evidence that the disk is current** | safe | safe | recovers from the survivor | works |

Asking first resembles recovery in Viewstamped Replication. It needs no membership change, so the node ID is the
replica index, and replacing a replica is just starting it. Initialization follows from the same rule: all answers are
empty. `xorcast-raft/src/recovery_plan/mod.rs` has the safety argument.

With five replicas, three answers would intersect every majority. That is not enough: a candidate that is not among the
three can still hold a vote that the replica granted before its crash. Closing that gap needs crash vectors or a timing
assumption, so the replica waits for all four. The other three keep serving meanwhile.

## Local evidence

Waiting at every start turns "one host is down, and systemd restarts a process on another" into an outage. The evidence
must be something that restoring a copy does not reproduce.

| Evidence | Verdict |
| --- | --- |
| A "clean shutdown" flag in the database | A copy has it too |
| A commit counter in `/dev/shm` | Exact, but every test and demo would leave files outside its directory |
| The database's inode change time against the time of its last commit | Needs a tolerance, within which a restore goes unnoticed |
| **Boot ID, the database's inode, a marker file's change time, and an unsynced commit counter in a second file** | Detects a restored directory, a database restored alone, and a disk image restored with a reboot |

The evidence misses a rollback below the file system without a reboot, such as a ZFS rollback. So a replica with
evidence still asks, and uses the answers that it gets for 2 s. Data can be lost only if such a rollback coincides with
the absence of every other replica that has the data.

Since 0.4.0 the counter is in `/dev/shm` after all, which detects that rollback: [bugs/old-directory-votes.md](bugs/old-directory-votes.md).
[bugs/histories-mix.md](bugs/histories-mix.md) describes how a restore differs from an old disk.

## Cost

After a reboot, a replica does not vote until all others answer. After a power failure of all three hosts, two are not
enough; if the third is lost, the operator starts an empty replacement. The first start needs all replicas too.

## What the tests found

- The tests `replica_with_an_empty_disk_...`, `replica_with_an_old_disk_...` and `wiped_majority_...` build the
  scenarios above with real processes. All three fail when the wait is removed.
- A replica that had lost only its link to the leader reached a majority and kept its cells, but could not commit. The
  leader now transfers its role to a peer with more working links. The first version counted links by the failure
  detector, which runs only in a ready replica, so a replica that started with the broken link never became ready.
- A restore was first designed as a log entry with the whole state. It would have been a 50 MB entry, could overwrite a
  running cluster, and needed an empty cluster to run first, which tells phones to evict everything. A backup is now a
  snapshot, and a restored directory is an old disk.
- The match-week test stalled after a restore: allocation revisions had gone backwards, and running phones ignore an
  older revision. The restored replica now commits a command that skips revisions and content IDs.

## Power loss during placement

SIGKILL keeps the page cache, so the system test cannot tell whether a write was synced. Six virtual machines ran 3 replicas (disks
capped at 300 operations a second), an origin and 600 phones with 8 MB quotas, on commit 160a7cb. Three times, the machines of all
replicas and of half of the phones lost power together, which dropped unsynced writes; an unsynced marker file vanished each time.

A phone that reconnects repeats its report, which would hide a loss. So the other phones were frozen, and the crashed ones stayed
down, until the restarted replicas' records had been read and every piece in the crashed phones' caches verified. A loop issued staff
tokens meanwhile. The counts are cumulative.

| Power loss | Phones complete, of enrolled | Acknowledged reports | Their pieces | Missing from the records | Caches read | Missing from them | Acknowledged tokens, lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 89 of 97 | 276 | 1,122,213 | 0 | 48 | 0 | 117, 0 |
| 2 | 252 of 367 | 938 | 3,386,444 | 0 | 193 | 0 | 279, 0 |
| 3 | 441 of 522 | 1,570 | 5,688,664 | 0 | 257 | 0 | 374, 0 |

No record named a piece that its phone's disk lacked. The replicas formed a majority without an operator, and all 600 phones were
complete 21 s after the last restart. As a control, the comparison reports 2,264,538 missing pieces and reports for round 1's records against round 2's
acknowledgments.
