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

## Reducing the CPU time

Placement was 82% of a run's CPU time, at 100 MB/s per phone core. The tables give the CPU seconds of the placement stage,
for all processes, in three alternating runs at load averages of 58 to 108. The 200 phones have their caches on tmpfs.

```sh
xorcast workload generate --preset reference --cells 1 --cell-size 200 --seed 8 --first-half-s 1 --burst-s 2 --demand 0.02 --output fill
```

| Version | Total | Phones | Origin |
| --- | --- | --- | --- |
| One clip and at most 256 KiB per request | 56.1, 55.2, 57.9 | 36.4, 35.8, 38.0 | 16.9, 16.8, 17.1 |
| Up to 16 clips per request, with one signature | 54.9, 50.1, 52.8 | 35.1, 31.6, 33.9 | 16.9, 15.6, 16.2 |
| A: that, and the first five changes below | 38.0, 38.2, 37.4 | 21.6, 21.7, 21.5 | 13.8, 13.7, 13.2 |
| B: all adopted changes | 30.3, 32.9, 31.5 | 17.8, 19.2, 18.2 | 10.7, 11.7, 11.4 |

Each change was measured by turning it off alone, in version A or B:

| Change | Version | Total without it | Gain of the median |
| --- | --- | --- | --- |
| 1 MiB per request | A | 44.3, 44.9, 45.0 | 15% |
| SHA-256 of 16 pieces at once, with AVX-512 | A | 40.6, 41.9, 38.5 | 6% |
| The origin touches the cache lines of 32 pieces before it reads them | A | 37.9, 40.2, 40.8 | 5%, noisy |
| A fixed HTTP read buffer of 64 KiB | A | 38.6, 38.9, 39.4 | 2% |
| The phone reuses its response buffer | A | 36.4, 39.3, 38.7 | Within the noise; removed |
| X25519 and AES-128 instead of P-384 and AES-256 | B | 33.2, 35.4, 34.3 | 8% |
| The phone hashes pieces as they arrive | B | 32.4, 34.7, 32.7 | 4% |
| The origin checks a CRC just before the copy | B | 31.2, 32.9, 32.2 | 2%; 7% of the origin's time |

The AVX-512 code helps origins and simulated phones. A phone with an ARM processor hashes one piece at a time.

These were measured by turning them on, and not adopted:

| Change | Version | Total with it | Why not |
| --- | --- | --- | --- |
| 2 MiB per request | B | 29.7, 30.4, 32.2 | Within the noise, for twice the memory |
| TLS writes of 256 KiB at the origin instead of 64 KiB | A | 36.2, 36.3, 37.7 | 192 KiB more for each slow phone |
| glibc's trim and mmap thresholds at 8 and 4 MiB | A | 35.9, 35.9, 39.0 | Within the noise |

Wrong guesses:

- Several clips per request were expected to save most signatures. Most bytes belong to clips that fill a request of 256 KiB
  alone, so Ed25519 fell by only a third until the requests grew.
- Listing X25519 first left P-384 in the profile. A rustls server ranks the groups itself, so P-384 had to be removed.
- The origin's CRC was 15% of its samples. Most of that was the wait for scattered pieces, and not the arithmetic.
- Requests of 1 MiB made hashing and copying slower, probably because a response no longer fits the L2 cache. The last two
  adopted changes answer that.

Costs:

- A filling phone holds 1 MiB instead of 256 KiB. Its private memory afterwards rose from 1.33 to 1.38 MB.
- Phones share a URL only if their role, quota and resume point agree. Before, small clips needed only equal piece lists.
- A clip that no origin can serve now also delays up to 15 clips before it. Under a grant, a request therefore still names one
  clip and 256 KiB.
- Damage after a response's 32nd piece aborts the body instead of giving status 503. The phone tries the next origin either way.

In version A's profile, a phone spends 20% in `pwrite` on tmpfs, 14% in SHA-256, 8% in `memmove`, 6% in `recvfrom` and 6% in
AES-GCM.

One run of a whole reference cell (`--seed 211`) with version B, at a load average of about 80, took 156 CPU seconds for
placement (phones 96, origin 52) and 116 for halftime, and broke no promise. A build with fat LTO and one codegen unit was
stopped after 5 minutes, against 2 for the whole default build, and was not measured.

## The AVX-512 hash was removed

It hashed 16 pieces at 3.8 to 4.4 GB/s, against 1.5 to 1.6 GB/s for the library (fastest samples of three runs). Only fills used
it. An origin hashes each piece once, so the reference catalog costs it about 45 more CPU seconds, in a night of fills that the
network bounds. Phones never ran it. Only the process harness loses, about 6% of its fill's CPU time.
