# The fill and the origin's store

## Problem

A reference cell at scale 50 downloads 30 GB as 600,000 (phone, clip) pairs. The mean pair is 37 pieces of 1,344 bytes,
and most are about 11. Each piece must be verified against a hash that the origin signed. The fill is not on the
critical path of a match, but every real-process test waits for it.

## Decisions

The alternatives were compared by arithmetic, and not built.

| Question | Options | Choice |
| --- | --- | --- |
| What the origin signs | Each piece: 22 million signatures per cell. A list of hashes in the response: 2.4% more bytes. The hash of that list | The last. The phone hashes the pieces anyway, so a response carries only 64 more bytes |
| How a URL names pieces | Layout, role and range; or the piece indexes | Indexes. The origin then knows nothing of placement, and equal roles in all cells still share a URL |
| When to encode | The whole code at publishing: 5 times the catalog on disk. On demand | On demand, in segments of k/4 pieces. Popular clips are placed with only one or two segments |
| Order of a clip's bytes | A piece is contiguous; or a stripe is | A stripe, so that a phone can decode, hash and write 3 MB at a time. The origin transposes once, at upload |

## Roofline

All measurements are from a shared 32-core AMD EPYC VM at load averages of 60 to 130, so they are pessimistic and noisy.

A byte costs one AES-GCM encryption and one decryption (2.1 GB/s each, `openssl speed`) and one SHA-256 (1.3 to 1.45 GB/s):
at most 580 to 610 MB/s for origin and phone on one core, before any copy. A request adds one signature and one verification.

`cargo bench -p xorcast-origin -- fill_pieces` runs both ends on one thread. Medians of two runs:

| Request | Time | MB/s |
| --- | --- | --- |
| 11 pieces at scale 50 | 135 µs, 178 µs | 110, 83 |
| 37 pieces at scale 50 | 202 µs, 250 µs | 246, 199 |
| 750 pieces at scale 50 | 2.3 ms, 3.3 ms | 443, 309 |
| 11 pieces at full size | 1.4 ms, 1.5 ms | 520, 492 |
| 37 pieces at full size | 4.1 ms, 5.0 ms | 611, 496 |
| 750 pieces at full size, in one call | 221 ms, 317 ms | 228, 159 |

Full-size requests are near the roofline. The last row joins 13 responses into a new buffer of 50 MB; phones ask for far less
at a time. At scale 50, a fixed cost of about 100 µs per request is half of the mean request.

## Real processes

The benchmark predicts 120 to 150 CPU seconds per cell. That was a wrong guess: 1,000 phone processes took 522 (phones 390,
origin 132) and 117 s, at a load average of about 130. A later run with 150 phones and two origins moved 4.5 GB in 5.3 s and
59 CPU seconds, including the encoding of all 600 clips. Its profile is flat:

| Share of samples | Origins | Other processes |
| --- | --- | --- |
| Kernel | 35% | 34% |
| `memmove` | 14% | 4% |
| SHA-256 | 9% | 10% |
| Ed25519 | 5% | 9% |
| AES-GCM | 4% | 2% |
| Reed-Solomon kernel | 5% | |
| P-384 multiplication in TLS handshakes | | 9% |

It showed two mistakes. The certificates used P-384, the library's default; they now use P-256. Hashing a small segment
woke all of rayon's threads (at least 7% of the origins' samples); segments under 8 MiB now stay on one thread. Neither gain
was measured alone here.

## The first fetch from a segment

On-demand encoding puts a delay before the first fetch from each segment. The first version rebuilt the whole clip in a
new buffer before encoding; the second verifies and encodes one stripe at a time. Medians in ms for a 150 MB clip, three
alternating runs (`fetch_from_new_segment`):

| Threads | Whole clip | By stripe |
| --- | --- | --- |
| 1 | 820, 609, 627 | not run, 502, 406 |
| 4 | 380, 597, 429 | 485, 397, 324 |

At scale 50 both take 15 to 22 ms, with a new TLS connection. At full size the delay is a large part of the time between a
phone's final fetch and its deadline. When a cell loses its radio, about 100 such encodings would also queue at once. Encoding
only on demand was therefore wrong for large clips. From 10 MB, the origin now encodes the primary pieces in the background,
which takes 2.8 times a typical clip's size on disk.

## Not tried

Several clips per request would save most of the signatures and context switches at scale 50. It gains nothing at full size.
