# The phone's receive path

## Problem

A 150 MB clip arrives as 112,000 symbols, piece by piece, and is decoded stripe by stripe, in at most 64 MB of heap.
The event loop must keep executing orders meanwhile.

## Layout of a download

| Option | Writes | Reads | |
| --- | --- | --- | --- |
| By piece | one for each piece or frame | 112,000 | not built |
| By stripe and piece index, in a sparse file | 112,000 | 50, of up to 5 times the data | not built |
| A log for each stripe, in blocks of 31 symbols | 3,600 | 3,600 | chosen |

The logs are append-only, so a job reads a prefix without a lock while frames arrive, and each stripe is decoded as soon
as it is complete. Decoding in place would save one buffer, but would overwrite granted pieces that orders still name.

Cached pieces are verified and copied into the log when the request is accepted. That costs a copy, but the planner
learns of a damaged cache 18 s before decoding would reveal it, and an eviction cannot affect the download.

## Measurements

`TMPDIR=/dev/shm cargo bench -p xorcast-phone-core --bench receive`: three-term XORs of a random k of 1.25k pieces, with
buffers in files. The 32-core AMD EPYC virtual machine had a load average of 90 to 215, so the table gives the range of
the fastest sample in each of 5 runs. Medians were up to 2.4 times as long.

| Step | Clip | Roofline | Measured | Peak heap |
| --- | --- | --- | --- | --- |
| Receive | 3 MB | 9.5 to 22.8 ms | 9.1 to 13.0 ms | 0.2 MB |
| Receive | 150 MB | 347 to 441 ms | 421 to 880 ms | 3.0 MB |
| Decode and verify | 3 MB | 4.4 to 6.6 ms | 7.6 to 13.7 ms | 7.8 MB more |
| Decode and verify | 150 MB | 220 to 332 ms | 533 to 723 ms | 10.6 MB more |

The receive roofline is reading and hashing two cached pieces for each piece, and writing the log. SHA-256 is its
largest part. A cached piece is read once for its 50 frames, because they arrive consecutively.

The decode roofline is decoding and hashing a stripe from memory to memory, 450 to 680 MB/s. With files the phone reached
208 to 281 MB/s on this loaded machine, below the 300 MB/s that the time budget assumes. The difference is in the kernel,
reading the log, allocating and writing the clip and reading it again, and in the clip hash.

## What did not help

- Hashing the clip in 128 KiB steps instead of 2 MiB, to stay in the CPU cache: medians of 744, 740 and 675 ms against
  742, 652 and 745 ms.
- Feeding each decoded stripe to the clip hash would save the second read, but only if stripes complete in order. They do
  in the benchmark and do not under loss, so it was not built.
