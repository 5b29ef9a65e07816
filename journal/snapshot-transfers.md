# Snapshots, archives and the leader's memory

## Problem

With 100,000 phones and twelve archives, the leader's interfaces sent 377 MB/s in the burst's first 10 s, and its memory peaked at 3.6 GB against a follower's 1.9. A snapshot of 259 MB had been saved 8 s earlier.

The guess was twelve simultaneous transfers. It was partly right. The tunnel counts each byte twice, and the archives did take turns, but:

- An archive was due, and its turn was timed, by the size of *its own* old snapshot. After a fill, that is a fraction of the new one, so all were due at once and the turns were short.
- A burst only doubled that limit, and nothing announces a burst.
- Each transfer held the file and a growing copy in its response. Each pull also held two copies of its entries.

## Changes

| Change | Effect |
| --- | --- |
| 1. The limit and the turns follow the leader's snapshot. A live match raises the limit to eight times its size | An archive that has the log gets no snapshot in a match |
| 2. Concurrent transfers share one copy of the file | After a restore, twelve empty archives cost one |
| 3. Both copies of the state share the phones' records, and a snapshot is encoded in place | Each saves the size of the state |
| 4. A burst also defers the snapshot after 100,000 entries | At 230 entries a second, one burst in five would have had it |
| 5. An update is encoded in parts of 64 kB while it is sent | No large allocation for a pull |

`cargo bench -p xorcast --bench commit_load`, with 100,000 phones, whose snapshot has 135 MB. The burst starts when the leader has saved it. Each row is one run, and the later ones have debug assertions.

| | Loopback, MB/s: 0 to 10 s; 10 to 30 s | The leader's peak, MB | A follower's |
| --- | --- | --- | --- |
| Before, a release build | 113; 40 | 1,339 | 771 |
| Before, with debug assertions | 150; 21 | 1,499 | 754 to 761 |
| Changes 1 to 4, measured together | 15; 13 | 791 | 502 to 574 |
| With change 5 | **81**; 13 | 598 | 492 to 499 |
| The same again | 14; 13 | 648 | 486 to 506 |

The 81 MB/s were not traced. The benchmark's reports flood the log until the burst starts, so archives can be behind, and one that lacks more than the 24 MB that the leader keeps before its snapshot still needs that.
A real first half writes 3 MB/s, for which those last 8 s.

## Costs

During a match, an archive can gain entries of eight times the snapshot's size instead of two or four, which a restore then replays. A burst writes about 60 MB. The daily compaction, which removes erased data, does not wait.

## Not built

| Option | Why |
| --- | --- |
| Snapshots from a follower | Each replica plans as many cells as the leader, so the harm would only move. An update must also end at the leader's commit point |
| Streaming from the file | The shared copy verifies the checksum before the first byte, and costs the state's size once |
| No snapshot of a replica during a whole match | The log is in memory, so it would double. A snapshot can therefore still start just before a burst |
| A log that is read from the disk | It would save up to the state's size, but a follower's catching up would read redb, which does not verify its pages |
