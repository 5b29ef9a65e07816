# The phone's piece cache

## Problem

A phone stores about 22,000 pieces of 600 clips. Hashes and metadata count against its quota, a recorded piece must
survive power loss, and a test fills 1,000 caches on one disk at once. The receive path reads and verifies a cached
piece for every other term of every XOR frame.

## Layout

Only the last option was built. The others were rejected by arithmetic, at scale 50 (1,344-byte pieces, 30 MB).

| Option | Cost |
| --- | --- |
| A file per clip | 600 syncs per fill, and half a 4 kB block per file: 4% of the quota |
| A 32-byte hash per piece | 2.4% of the quota |
| One file with a free list | The file cannot shrink when the quota does |
| **One dense slot file, a 4-byte checksum, an index in two copies** | 0.3% plus the index; 4 syncs per batch of 8,192 pieces |

An eviction moves the last slots into the freed ones and truncates the file. The quota charges 8 bytes per piece; the
other 4 pay for the index entries that this fragmentation adds. A test makes 25 random reallocations and stays inside it.

The first index was replaced by a rename, which needs free space: a full disk would have prevented the eviction that
frees it. Two copies overwritten in place need none. On a 16 MB tmpfs with no free byte, the phone saved an opt-out,
completed a 3 MB request, and shrank its cache from 7.5 MB to 2.0 MB.

## Checksum

Downloads are verified against the origin's signed SHA-256. On disk only accidents matter, and the receiver's BLAKE3
catches what a checksum misses, so the cache stores a CRC-32 that is seeded with the piece's identity.

`cargo bench -p xorcast-phone --bench cache`; medians of two runs, AMD EPYC VM at load average 57, ext4, page cache.

| Operation | 1,344-byte piece | 67,200-byte piece |
| --- | --- | --- |
| `pread` alone (roofline) | 0.86, 0.80 µs | 5.1, 4.8 µs |
| Lookup, read and CRC | 1.12, 1.18 µs | 14.8, 14.1 µs |
| SHA-256 alone, which the CRC replaces | 1.04, 1.10 µs | 49, 52 µs |
| 1,000 pieces in one plain write (roofline) | 0.43, 0.44 ms | 29, 27 ms |
| 1,000 pieces into a new cache, before the sync | 1.0, 1.3 ms | 55, 51 ms |

With SHA-256 a read would take about 1.7 and 4 times as long. Storing runs at 1.0 to 1.3 GB/s, far above a phone's
network, and was not tuned further. `mmap` would save the system call, which is 5% of the phones' CPU time at halftime,
but turns a truncated file into `SIGBUS`; it was not tried.

Damage is not stored. Each start verifies the whole cache before the first report, so an old index, a torn write and a
flipped bit all take the same path: retraction, then a new download.

## Reports: two mistakes

- The model test of the state machine (2,000 seeds of loss, reordering and restarts) checked that the record never
  exceeds the cache, but not that each report is well formed. The simulator's random schedules found a scrub that ended
  between a planned eviction and its execution. The report had 30 retractions in a prefix of 0, which a replica refused.
  Such a holding is now reported as empty, and the model checks the form too.
- Only the first report after a start was a full one. That corrects a wiped phone, but not coordinators restored from a
  backup. A lower recorded sequence, another role, or the loss of all connections now also makes a report full.

## The phone's storage, at commit f87b6740

The quota covers posters, and then the cache. Outside it are the listing (100 bytes a clip), downloads (twice their size), and the last clips, which are
kept for sharing within the limits of open requests, until the process ends. The gateway's pins and, briefly, the symbols of ended downloads and a sharer's withdrawn clips
have the same limits. **A completed clip takes up to 1.5 times its size**, because it keeps the recovery symbols that it arrived in.
With clips of 150 MB, the worst case is thus 9.6 GB beyond the quota and the clips that the app holds. A sharer's recovery pieces add up to 0.7 GB.

- While a sharer's withdrawn clips are at their size limit, it keeps no further clip, so a repeated request for that clip downloads it again.
- After a repair or another download of its version, an open `/streams` response holds both copies until it ends.
- A crash loses about a minute of the fill.
- The fill nearly stops while an accepted request is behind, on a slow link or at a busy origin. Up to 1 MiB of it can still arrive.
- While the storage stalls for over 0.2 s, sharing pauses, and downloads wait in memory.
- With an upload budget, sharing also pauses while the upload count cannot be written.
- Damaged pieces are retracted, and downloaded again outside a match.
- Every read of a requested clip's file checks a checksum. After damage, the gateway continues its response from another copy, or requests the clip again, which is an admission.
  If that is refused, or the URL names a low rendition or an outdated version, the response ends early. `read_bytes` of a damaged completed clip fails; request the clip again.
- A replaced or removed version is deleted once its requests have ended.
- After a deletion of the data directory, the phone fills again, without consent or a restart.
- The cache and the listing of another cluster are discarded.
- The fill leaves disk space for three typical clips, reports `DiskFull`, and retries. A request needs twice its clip's size, and deletes watched clips to get it. Clips that the app holds or that are pinned stay, so release those that the fan has left.
