# A restore replays a log, and never merges

**Problem.** A backup lacks the writes after it. To get them back, origins kept a partial second copy of the state: a list of files, layouts, staff tokens, revocations and
two configurations. A restored cluster merged each origin's copy whenever that origin returned, also during a match. Every field needed a rule, and each fix added a case.
Nine bugs were open, six of which lost data: [settings](bugs/change-after-restore-drops-lost-settings.md), [layouts](bugs/enrolment-before-origin-reverts-layouts.md),
[amounts](bugs/restore-evicts-refilled-pieces.md), [titles and posters](bugs/restore-undoes-unnamed-writes.md), and two choices of the wrong history. [deferred-merge.md](deferred-merge.md) shows where that led.

**Design.** Origins archive the committed log as opaque bytes. `xorcast restore` replays one log with the replicas' own state machine, and writes the result as a new generation.
A new field of the state needs no rule. Only three things come from elsewhere, and each is a maximum or a union, so their order cannot matter:

| Kept regardless of the log | Why |
| --- | --- |
| The configuration with the highest revision | The servers run it, and their keys must match |
| All revocations, also those of an origin that returns later | No write reverses one, and a revived token is worse than any lost write |
| The highest identifiers | Phones have seen them |

## Choices

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| How to list lost writes | Compare the two replayed states | Describing the log's commands: a week-old backup precedes the archive's snapshot, and the log also has rejected and repeated writes |
| How phones and servers follow | By `revision` alone. A restore raises it if it loses writes or the file has edits | A generation in `cluster.toml`, ordered before the revision: every comparison would change, and a lossless restore would restart every server |
| What reads an archive | A token scope that permits nothing else | An operator's or a recovery token: each start of a replica would hand that power to the origins |
| A staff token whose issue is lost | It is revoked, and listed | Copying its record, which is a merge with rules for issuers |
| Files that only the discarded log names | The origin deletes no clip while it keeps that log | A list of retained files, which was part of the merged record |
| When content IDs and version numbers jump | After a restore, and after a start without all replicas | After every reboot: version 2 would be followed by one above 60,000,000 |
| Whether a lossless restore needs the confirmation | Yes | No archive can show a write that all replicas confirmed while the origins were down |

## What went wrong

- **"A majority and an archive, or all replicas" was not enough for a restore.** All replicas usually have a write a moment before an archive does, so they confirmed it.
  One test destroyed the replicas right after a publication, and in one of two runs the restore had no clip. While an origin runs, a staff write now waits for an archive, and
  all replicas count only after 2 s. Placement reports keep the plain rule, because phones repeat them after a restore.
- **The time alone did not separate two restores.** The skip of content IDs covers two a second. A test restored one backup twice within seconds, and published ten clips each time;
  some got the same ID. The origins' records had covered that. The restore now also continues after the values of the archives that it has read.
- **A backup that lost nothing skipped its checks.** It gives way to the archive, so that no origin keeps a discarded log. That accepted a backup with a retired key, which the manual refuses.

## Costs

The time of a write over HTTPS, with 3 replicas and 2 origins on two cores: the median of 30 writes, in three alternating runs. The new version was a development build.

| Write | 0.4.0 | Now |
| --- | --- | --- |
| A takedown, which waited for an origin's poll | 124, 132, 143 ms | 38, 39, 39 ms |
| `peering`, which waited for nothing | 12, 13, 12 ms | 39, 39, 36 ms |

The archive's cost during a burst of a full venue has not been measured.

- A restore without an archive gets no later setting or layout back by itself, and needs `--accept-data-loss`. So do the tutorials of all four earlier releases, which restore an older backup.
- Origins store the log, which links phones to requests.
- While an origin runs but cannot archive, each staff write takes 2 s.

## Tests

Of the tests on real processes, 63 are gone, and 12 new ones cover the new behavior and the triggers of the nine bugs.
The testers' scripts of restores ran with `--accept-data-loss` added to each restore of a backup, and with the runbook's copies of `cluster.toml`. Their triggers and assertions are unchanged, and all nine pass.
One of them now confirms the restore with a recovery token, without which it never reached its trigger.

## An independent run of the runbook

A model tester who had written neither the code nor the runbook followed its ten steps with 3 replicas, 2 origins, a radio and 6 phones, as processes without systemd. After the loss of all replicas' disks,
the catalog, takedowns, tokens, seats, settings and placement records were equal, and no phone's cache file had changed. These variants worked too: stopped origins, a lost archive, an older backup and its undoing,
repeated restores, returning directories, lost hosts, rotated keys, and a cluster and a backup of 0.4.0.

It met two bugs: [the remedy of a conflict](bugs/conflict-remedy-discards-writes.md), and [empty replicas that start before the origins](bugs/empty-replicas-serve-before-origins.md). The runbook lacked the case of an
edited but outdated `cluster.toml`, and its last step expected no problem, although a restore with losses always leaves one. The changelog lacked the upgrade's main steps.

The tester then recorded staff writes, reads and phone requests during 216 faults in 9 runs: reboots, power failures with a server down, old and empty directories within the manual's tolerance, and 39 restores.
A reboot was a kill with a new boot ID, so unsynced writes survived.

| Promise | Record |
| --- | --- |
| No confirmed write is lost, and no identifier is reused | No read contradicted any of 28,985 confirmed writes |
| No revoked token returns | None of 33,262 uses succeeded |
| Phones get the current version | 16,844 answers were right, and 1,072 requests were refused |
| One absent server needs no operator | Service returned within 5.7 s of the last start. It waited 6 times, as documented, for an absent replica beside an empty archive |
| Phones keep their caches | No cache file changed in the 6 runs that began with full caches |

One request was still open when its client gave up after 90 s. Its version had been published with `--allow-single-copy`, and the only origin with the file was then rolled back.
Such a request fails after 30 s in which every origin lacks the version, but the origins never ran for 30 s during that wait. That this restarts the timeout is an inference, and was not tested.
