# Placement records in the replicated state

## Problem

40,000 phones and 600 clips make 24 million records. Planners read 1,000 of them whenever a clip gets its first
requester in a cell, a restart must load them in seconds, and a snapshot must not block commits.

## Options

| Option | Size | Result |
| --- | --- | --- |
| The reported `Holding` values | 32 bytes each: 768 MB (computed) | Not built |
| One array per clip | 48 MB | Not built: a report writes to 600 arrays, so a snapshot could share none of them |
| One shared, immutable array of `u16` per phone; retractions apart | 48 MB | Chosen |

`cargo bench -p xorcast-control`, medians on a shared 32-core VM at a load average of 75 to 100:

| Operation | Time |
| --- | --- |
| Apply a full report | 6.6 µs |
| Read one clip's records of 1,000 phones (warm cache) | 8.8 µs |
| Clone the state, which is the time that a snapshot holds the lock | 1.2 ms |
| Encode; decode the snapshot of 48.7 MB | 41 ms; 40 ms |
| Placement progress | 0.27 s |
| Readiness of all cells | 5.0 s |

Keeping a holder count per clip raised a report from 2.9 to 6.6 µs, and made the clip list, which origins poll,
independent of the phone count.

Readiness first took 10.8 s. Reading the prefix lengths in a separate loop and skipping the search in empty retraction
lists halved it (measured together). Its first criterion, less than half a piece expected to be missing, called a cell
of six phones with 79% of the catalog each unable to rebuild anything: without redundancy the expectation never reaches
`k`. It now tolerates 1%.

## Roles never change

A record is a prefix of a role's list, so a new role would change the meaning of reports in flight and cost the phone its
whole cache. A phone whose ticket moves to another cell keeps its role, and new phones take the lowest free one. Two
phones of a cell can therefore share a role. The effect of that over a season has not been measured.
