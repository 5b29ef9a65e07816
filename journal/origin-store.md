# The origin's store: segments, bounded memory, no memory mapping

## Problem

- A clip has up to five codewords, and a player waits for the first. The store verified and encoded a clip as a whole.
- Clip files were memory-mapped, so truncating one ended the origin with SIGBUS.
- Publishing 1.5 GB took 1.48 GB in the command and 4.4 GB in the origin, and 5.9 to 7.5 GB after two fills and a download.
- An upload waited for a memory permit before its body was read. The client's TCP gave up on the closed window after 30 s.

## Decisions

**`pread` in place of mappings.** A SIGBUS handler that maps zero pages would keep the speed, but it is process-wide unsafe
code, and mapped pages still count as resident. It was not built.

**Segment-major files.** Each segment is stored like an unsegmented clip, and the header is the signed encoding of the manifest.
A version 1 file is therefore a version 2 file, and the upgrade rewrites only `format`.

**Digests only for fills.** Fetches need a CRC-32, which the verifying pass computes. SHA-256 is computed when a fill first needs a block.

**Uploads go to a temporary file**, and the permit is taken afterwards. Transposing while receiving would save one write, but
the extents of an MP4 with its index at the end arrive out of stream order.

**Passes in groups of stripes.** Two forms were built:

1. Each thread reads, encodes and writes its own group of 16 MB. For 1.5 GB a group is one stripe, so each system call moves
   1,344 bytes.
2. All threads share one group of up to 384 MB. They divide the rows for I/O and the stripes for coding. For 1.5 GB this needs a
   tenth of the system calls, and no CRC has to be combined from parts.

Form 2 is a quarter slower on a typical clip and was chosen for its worst case and its shorter code.

## Measurements

32 shared cores at a load average of 45 to 125, so only large ratios mean much. `cargo bench -p xorcast-origin`, medians of three
alternating runs:

| Benchmark | 1d83bda | Form 1 | Form 2 |
| --- | --- | --- | --- |
| First fetch from a new recovery block, 150 MB clip | 206, 205, 190 ms | 98, 82, 81 ms | 175, 104, 101 ms |
| The same, 3 MB clip | 10 ms | 10 ms | 10 ms |
| The same, first segment of a 150 MB clip | | 9.9, 5.1, 5.4 ms | 6.7, 5.2, 5.4 ms |

The gain over 1d83bda is probably the deferred digests; that was not measured alone. The first segment's time is mostly
the state machine's polling interval of 4 ms.

| Cost of `pread`; origin and client on one thread | 1d83bda | Now |
| --- | --- | --- |
| Fetch of 750 pieces of 67 kB | 42, 75, 84 ms | 67, 67, 89 ms |
| Fetch of 750 pieces of 1.3 kB | 0.8, 1.0, 1.5 ms | 2.2, 2.0, 1.6 ms |
| 32 phones at the cap of 10 Gbit/s | 1.31, 1.30, 1.29 s | 1.30, 1.29, 1.32 s |

A piece costs up to 1 µs more, which shows only on the small pieces of scaled workloads.

One clip of 1.5 GB, two runs:

| | 1d83bda | Form 1 | Form 2 |
| --- | --- | --- | --- |
| Peak memory of `clip publish` | 1,476 MB | 19 MB | 19 MB |
| Peak memory of the origin after the upload | 4,405 MB | 375 MB | 410 MB |
| The same after two fills and a download | 5,910, 7,511 MB | 560, 534 MB | 791, 792 MB |
| First fill of a source piece | 0.4, 0.5 s | 1.2, 1.4 s | 1.2, 1.3 s |
| First fill of a recovery piece | 1.0, 2.5 s | 8.6, 7.6 s | 2.1, 2.4 s |

The last row is confounded. Form 1 probably waited for the background encoding of the whole clip, and a nearly full disk
probably suppressed that encoding for form 2. A clip of ten times the typical size is slower to open than before.

## The resulting limits, at commit f87b6740

| Quantity | Limit | Beyond it |
| --- | --- | --- |
| Fetch connections | 200,000 | Closed |
| All connections | The file limit, less a quarter (at most 8,192) for clips | One without a token is closed, or else an idle one, a fill or a preemptible fetch; never a rescue |
| Open files | Two for each of 3,000 clips, or a fifth of the file limit | An idle clip is closed. A queued one opens a file for each read, and its recovery pieces get a name in `temporary/` |
| Open fetches | 1,024 per connection; 262,144 in all, half reserved for Rescue | Rejected |
| Unwritten data per connection | 1 MiB | Others are served |
| One fill request | 16 clips, 2,560 pieces, 4 MiB | Status 400 |
| Verifying, encoding and storing | 4 clips, of up to 400 MB of memory each | Queued; segments below 12 MB separately |

| Priority | Use | After its deadline |
| --- | --- | --- |
| 1. Rescue | An accepted request's deadline | Served for 10 minutes with a grant, 1 hour with an acceptance, which planners renew |
| 2. Playback | A waiting player; seeks first | Rejected unless started |
| 3. Spare | Saving airtime; prefetches | Likewise |
| 4. Fill | Placement during a match; editors' downloads; offline plays in `closed` | Likewise |

A higher priority preempts between chunks of at most 20 ms. Each is served in deadline order, hashes first. An authorization covers its amount per fetch, and twice that
in total, for a broken connection. Each origin counts in its own memory until it restarts, so a fetch needs no replica or disk write. An acceptance's amount is one clip for rescue, and one for seeks.
A phone that exhausts the former gets one more clip every 10 s, after all spare grants.
