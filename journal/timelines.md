# Generations, timelines, and a start without one replica

## Problem

A reboot looks exactly like the return of an old disk image, so a rebooted replica [waited for every other](replica-recovery.md). After a power failure that one host did not survive,
2 of 3 or 4 of 5 intact replicas served nothing until an operator started an empty replacement. An independent model tester measured that on real processes.

Replicas also chose between two histories by terms that began at the wall-clock time. Each wrong choice added a heuristic: the median clock, future terms, the time of the last append.
[The last case](bugs/future-history-without-origins.md) had no fix, because two different sequences of events gave the same positions. None of that code ran in any simulation.

## Design

`xorcast-raft/src/recovery_plan/mod.rs` has the rule and its safety argument.

| Part | What it records | What it replaces |
| --- | --- | --- |
| Archive | The committed log, on each origin | The origins' memory ([restore-by-replay.md](restore-by-replay.md)) |
| Generation | A random ID, and the IDs that a restore or the upgrade has replaced | The order of histories by time |
| Timeline | The first term of a start without an active majority: the highest known term plus a random skip. It lists the participants' incarnations | The history's ID, and the skip of remembered terms |
| Term history | The first entry of every leader, in each snapshot. It decides whether any position is a prefix of the log | 16 ancestors with their last entries |
| Confirmed position | What a majority and an archive, or all replicas, have synced | A wait of 1 s for an origin's record |

A timeline is a range of Raft terms, so Raft itself elects the best log. The recovery has no coordinator: each unchecked replica polls, and the highest timeline wins.
A conflict is also a timeline, which names its witness. It therefore reaches every replica, survives restarts, and ends by the same order as any other.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected on paper |
| --- | --- | --- |
| A start without one replica | All others and every archive | Trusting a synced disk, as most Raft stores do: an old image would vote. An archive as a voting witness: the origin's disk and latency would be in every admission |
| Where the identity lives | In directories, archives and backups | In `cluster.toml`: every restore would have to copy it to all replicas, and a first start would need a new step |
| Which generation is later | Recorded ancestry; anything else is a conflict | The higher number: a restore from an old backup without archives repeats a number that has run |
| Who serves the archives | The leader. An archive keeps a request open at every replica, so a failover needs no timeout | Any replica: a follower's last applied entry need not have been committed in its own term |
| How followers learn of confirmations | With entries and heartbeats | A request for each write: 40,000 phones report placements |
| The absent replica's return | It asks the leader whether its committed entry survived, and copies the state only if not | Always by snapshot: a host that boots 3 s late would discard a good copy |
| Saving the committed position | In a file without a sync, and with the next transaction | A sync for each commit, behind which the next append would wait |
| The simulation's runtime | One tokio runtime with paused time, and simulated disks and links behind the crate's own traits | turmoil: it steps every host's runtime in fixed ticks, and its sockets would add only framing. madsim: it replaces tokio in every dependency |

## The simulation

A seed runs 3 or 5 replicas and 1 or 2 origins for about a minute of virtual time, in 0.3 s of one core. It has three rounds of crashes, reboots, lost unsynced writes, old and empty disks,
returns to a previous host, one-way and full partitions, and delays of up to 4 s. Restores and power failures come between the rounds, and a third of the runs end with a rollback of all replicas.
Any two confirmed states must be prefixes of one list. After each round, every running replica must confirm a write within 40 s, first without one server.

Seeds 0 to 9,999 all pass, in 19 minutes on 7 shared cores. They have 2.7 million writes, 31,039 old and 9,314 empty disks of replicas, 1,537 old and 12,121 empty archives, 18,475 power failures,
24,354 recoveries without one server, 5,514 restores and 962 conflicts. CI runs 60 seeds and the four broken rules below, in 27 s on 2 cores.

It does not run redb, TLS, HTTP, the files' evidence of continuity, or an upgrade. Storage tests and real processes cover those.

### Rules that it refutes

The first four are injected by the simulated disks and links, and a test requires that each is caught. The others were temporary edits. All counts are from before the third case of the rule existed.

| Broken rule | Seeds | Lose a confirmed write | Fail otherwise |
| --- | --- | --- | --- |
| A rebooted disk is trusted | 300 | 61 | not counted |
| All but one replica start without the archives' entries | 300 | 8 | not counted |
| An archive accepts earlier timelines | 300 | 6 | not counted |
| An empty archive counts | 300 | 12 | not counted |
| A majority's commit is a confirmation | 500 | 160 | 0 |
| No log floor | 500 | 40 | 62 |
| A replica reuses a timeline from before its start | 500 | 26 | 39 |
| Any leader fills an empty archive, without hearing from a majority | 500 | 8 | 0 |
| The absent replica rejoins without comparing its committed entry | 500 | 0 | 71: Raft stops |
| A replica waits for its floor without a timeout | 500 | 0 | 2 never recover |

Three guards rest on their arguments alone, because 500 seeds passed without each:

- An archive's position is always an entry that was committed in its own term.
- A leader that finds an archive in a later timeline checks its own disk again.
- An archive whose last entry is of the current timeline is not replayed. Otherwise the last of four participants could replay forever while three commit.

### What it found

A conflict first ended when the witness's archive was empty. In 1 of 600 seeds, a pull from before the archive's removal arrived late and raised the conflict again, after the leader had
refilled the archive. The cluster then stayed stopped. A conflict now names the witness's position, and ends when that has changed.

The first version of the final rollback produced no conflict in 200 seeds: it could select a replica's present disk as its image, and one such replica was enough.

## A wrong guess

[replica-recovery.md](replica-recovery.md) says that three of four answers cannot make a replica safe without crash vectors, because the absent one can hold its forgotten vote. So the first version
let a rebooted replica wait beside three that served. But that vote is useless once a majority of the others has an entry from after the reboot: each of them refuses the older candidacy.
One commit therefore suffices, with no archive and no interruption. That is the rule's third case.

## Results on real processes

All servers lose power under load, and boot 30 s later. Each figure is one run; the second is with the third case.

| Stays down | From the boot to the first accepted request |
| --- | --- |
| Nothing | 1.5 s |
| 1 of 3 replicas | 8.1 and 6.9 s; before, not without an operator |
| 1 of 5 replicas | 8.2 and 8.7 s; before, not without an operator |
| One origin | 6.4 s |

Most of that is waiting: 2 s for a host that may only be slower, and the timeout of 1 s in each poll of a host that does not answer.

## Costs and limits

- A new timeline restarts the running replicas within their processes. That happens only while no majority is active.
- A replica and an origin that are both down still need an operator, also if they are one host.
- An invisible rollback of more disks than the rule tolerates is served until a server with the lost writes returns.
- The term history grows by about 40 bytes for each leader, and is never cut within a generation.
