# Erasure and retention

## Problem

In 0.4.0, a phone's record stayed for good, also after a revocation. The app's back end could issue a token, but not revoke it.

## Decisions

**An issuer may revoke any phone's token, not only its own.** Issuer tokens expire and are replaced, and any of them can already act as any phone. The state must know the ID as a phone's,
because the tokens of `init` are unlisted, and "not a staff token" would have let an issuer revoke the operator.

**An erasure leaves a marker, not the phone's ID.** A restore from an earlier backup must erase again, and only the revocations outlast such a restore.

| What the origins would keep | Why, or why not |
| --- | --- |
| The phone's ID, or its hash | It is the data to erase. The list of revocations is public, and small IDs can be enumerated |
| The revoked token's ID | The backup can have an earlier token of the phone. An ordinary revocation would also erase |
| **A marker of the record's first token ID** | Chosen. It is random, equal in every backup of the record, and differs for a fan who returns |

None of the others was built. Below command level 2, the handler commits the erasure twice, 1.5 s apart, because a connected phone can enrol until its revocation has closed the connection.

**The marker alone was not enough.** An erasure that finds no record, or another one than an earlier history has, [was not repeated](bugs/undone-restore-ignores-running-origins.md). So it also revokes a *tag*: a hash of the phone's ID and of the number of its earlier erasures,
with the key of the viewers' hashes, which is in no log or backup, and which a rotation keeps. A restore erases the phones whose tags are new to it. The marker stays for erasures by 0.5.0. The first version [had no such number](bugs/repeated-erasure-misses-or-hits-returned-fan.md).
Keeping the discarded records in the restored state would have needed no key, but would have brought back the IDs of phones that were erased before an origin returned.

**Retention counts days of operation.** A comparison of timestamps would let one wrong clock drop every record. `BeginDay` adds one day however far the clock has moved.
Connected phones are recorded again each day, so one that stays connected through a break does not expire. The first day starts with the first connection's record, which adds no entry to a short run.

**The log is compacted daily.** Snapshots followed only the log's size, so an idle cluster would have kept an erased phone for months. Each day, a replica purges up to its previous snapshot and takes a new one, and the archives follow.
That takes two days, and the manual says three for a restart in between.
With real servers that were restarted with their clocks a day later each time, both archives had an erased ID 9 times on days 0 and 1, and not at all from day 2. No test in the repository covers that.

**A wipe deletes known names.** An app may have passed a directory with its own files. The system test fails if the library leaves a file that the list lacks.

## Limits

The 180 days are not configurable. redb reuses freed pages, but does not overwrite them. [Other tokens and late enrolments](bugs/erased-phone-enrols-again.md) are covered from command level 2.
