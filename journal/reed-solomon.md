# Reed-Solomon decoding

## Problem

A phone must decode and verify 300 MB/s on one core, and decoding time comes out of the request's deadline. A typical stripe
has k = 2,233 symbols of 1,344 bytes, received from the first n = 1.25k to 5k pieces.

The first version called the low-rate coder of `reed-solomon-simd`. Unlike its default coder, that one makes a piece's
bytes independent of n, which a property test confirms. It decoded 150 MB at 178 MB/s for n = 1.25k and 56 MB/s for n = 5k. It
pads k to K = 4,096 and transforms all 8,192 or 16,384 points at once, in 11 or 22 MB. Each process also built 8 MB of tables.

## Changes

The encoded bytes are unchanged, and a test compares every back end with the library.

1. **One coset at a time.** One K-point inverse transform for each K points, and one forward transform
   (`code/transform.rs`). Butterflies per stripe fall from 70,000 to 38,000 at n = 1.25k, and from 194,000 to 88,000 at 5k. The
   erasure locator covers only the points in use, instead of 65,536.
2. **Column slices.** 192 bytes of every symbol at a time, so the two work buffers have 768 KiB each.
3. **Kernels without large tables**, on AVX2: a constant's shuffle tables are the XOR of four entries.
4. **GFNI**: four affine instructions replace eight shuffles and their masks.
5. **AVX-512**, and the derivative and the sums compiled for the kernel's vector width.

AArch64 gets changes 1 and 2, on the library's NEON engine and its tables. Nothing was run on ARM.

## Measurements

`cargo bench -p xorcast-coding`; `XORCAST_BENCH_BACKEND` selects a kernel. The machine is a shared 32-thread AMD EPYC VM
(2.6 GHz, 1 MiB of L2 per core) at load averages of 50 to 170. Repeated runs differ by up to 2 times, so trust the
ratios more than the values.

Decoding and verifying 150 MB, median ms of three alternating runs; then the CPU time and page faults of a new process that
decodes 3 MB (`perf stat`, mean of 30; 2.4 ms without decoding).

| Version | n = 1.25k | n = 5k | New process, 1.25k | New process, 5k |
| --- | --- | --- | --- | --- |
| Library | 1,213, 1,128, 1,534 | 3,525, 3,227, 3,529 | 58 ms, 5,727 | 109 ms, 8,416 |
| Changes 1 and 2 | 493, 677, 928 | 1,697, 1,438, 1,608 | 40 ms, 3,412 | 51 ms, 3,496 |
| ... and 3 | 563, 706, 470 | 1,078, 1,209, 864 | 11 ms, 1,378 | 25 ms, 1,457 |
| ... and 4 | 272, 267, 413 | 588, 635, 660 | 14 ms, 1,370 | 19 ms, 1,451 |

Change 2 alone, with changes 1 to 4 in place, in one sweep at a quieter time. 5,376 KiB means no slicing.

| Buffer, KiB | 256 | 512 | **768** | 1,792 | 5,376 |
| --- | --- | --- | --- | --- | --- |
| 150 MB, n = 1.25k, ms | 277 | 251 | **237** | 260 | 339 |
| 150 MB, n = 5k, ms | 456 | 374 | **373** | 584 | 583 |

Change 5, for a 3 MB clip: the mean over 15 alternating runs of each run's fastest time, in ms.

| Version | n = 1.25k | n = 5k |
| --- | --- | --- |
| Changes 1 to 4 | 8.6 | 13.1 |
| ... with 512-bit butterflies | 10.3 | 12.5 |
| ... and the wide derivative and sums | 6.0 | 9.0 |

The final version on 150 MB, at a load average of about 40, so with a busy sibling thread on the core. Medians in MB/s.
The target is missed at n = 5k here, although the quieter sweep above reached 402 MB/s.

| Version | n = 1.25k | n = 2.5k | n = 5k |
| --- | --- | --- | --- |
| Library, three alternating runs | 153, 195, 92 | 130, 119, 165 | 65, 45, 82 |
| **AVX-512 with GFNI**, the same runs | 467, 518, 576 | 371, 422, 384 | 275, 270, 280 |
| AVX2 | 436 | 301 | 249 |
| The library's engine, as on AArch64 | 287 | 194 | 128 |

At load averages of 115 to 250, the AVX-512 medians ranged from 53 to 592 MB/s. A new process that
decodes 3 MB takes 8 ms of CPU at n = 1.25k and 18 ms at 5k, against 47 and 100 ms for the library in the same minute.

## What did not work

- Wider butterflies alone gave no gain above the noise.
- The derivative took 17% of the time. Unrolling its XOR by cache line, still on SSE2, changed nothing: 3.4 ms before and
  3.7 ms after, the fastest of three runs each.

## Roofline

A butterfly on 64 bytes stores two cache lines, so it takes at least 2 cycles. A stripe has 21 such columns: 0.62 ms at
n = 1.25k and 1.42 ms at 5k. BLAKE3 takes 0.45 ms per stripe (measured), once for the stripe's hash and once for the clip's.
That bounds a 150 MB clip at 76 and 116 ms, or 2.0 and 1.3 GB/s. The best medians above are about 3 times that. The bound omits
the copies into and out of the slices, the derivative, and the upper transform levels, which run from L2.

Radix-4 butterflies would halve that L2 traffic. A typical k just below a power of two would avoid most of the padding.
Neither was tried.

## Phones' processors

The row "as on AArch64" above was the library's AVX2 engine, which has twice NEON's vector width. `code/simd128.rs` now runs
the table-free transform on 128-bit shuffles, from one source for NEON and SSSE3. No ARM hardware was available, so there
are two proxies. Instructions were counted under qemu-aarch64 (`-d in_asm,exec,nochain`) for one stripe of k = 2,233 at n = 2k.

| AArch64 | Instructions per stripe | To build the tables | Tables |
| --- | --- | --- | --- |
| The library's NEON engine | 94.2 million | 48 million | 8 MB |
| The 128-bit kernel, skipping groups whose constant is 0 | 87.4 million | 3 million | 0.4 MB |
| ... and 4 of 16 shuffles for a constant in GF(2^8) | 84.4 million | 3 million | 0.4 MB |

The second proxy is SSSE3 on the EPYC VM, at a load average of 30: `decode_stripe` at n = 2k, in MB/s. Each value is the fastest
sample of one of three alternating runs.

| SSSE3 | k = 45 | k = 1,541 | k = 2,233 |
| --- | --- | --- | --- |
| The library's engine | 818, 786, 715 | 482, 444, 318 | 365, 368, 375 |
| The 128-bit kernel alone | 475, 624, 655 | 225, 408, 408 | 318, 315, 329 |
| ... skipping zero constants | 732, 696, 555 | 422, 422, 230 | 346, 343, 183 |
| ... with work buffers of 384 KiB (not adopted) | 742, 742, 743 | 421, 412, 425 | 347, 346, 342 |
| **... skipping zero constants and subfield shuffles** | 824, 857, 674 | 454, 457, 203 | 373, 370, 189 |

We had expected a large gain from dropping the tables. In a warm loop there is none on SSSE3, where the kernel spills its
16 registers; NEON has 32. Both engines are bound by 44 vector operations per 64-byte butterfly, which is 22 cycles on two NEON
pipes. The gain is in a new process (13 against 24 ms for the first 3 MB) and in memory. Segments gain more than any kernel: the
last one has K = 2,048 instead of 4,096, which is 23% faster per byte, and the first is 2.2 times as fast.
