# A phone's decoding rate

## Problem

The time budget assumed 300 MB/s. A phone at 100 MB/s needs 1.5 s for a typical clip, and had 0.75 s. Most phones request one
clip per match, so a rate that is learned only from downloads arrives too late.

## Options

| Option | Why, or why not |
| --- | --- |
| Assume 100 MB/s until the first download | Takes about 1 s of delivery time from most requests, on phones that do not need it |
| Persist the last measured rate | Does not cover the first request, and needs a change of the stored format |
| **Decode one stripe at start, then follow the jobs** | Covers the first request, and builds the coder's tables before a fan waits for them |

## Choice

The calibration decodes a stripe of 1,536 symbols in memory twice, and takes the faster run: the first builds the tables. Real
jobs also read and write files. On the EPYC VM, whose arithmetic is fast relative to its page cache, they ran at 690 to 780 MB/s
(`cargo bench -p xorcast-phone-core --bench receive`), and the arithmetic alone at about 1,200. The calibration divides by 1.5.

Jobs then correct it, as a weighted average of the time per byte, so slow jobs count most. Three kinds of job would overstate
the rate and are no samples: a codeword under 512 pieces (k = 45 is 1.8 times as fast per byte as k = 1,541), a stripe without a
recovery symbol, and a job that ends at a hash mismatch. The hash of the whole file is averaged apart and added.

Each change of the rate is a `Status` to every replica, so the rate changes only by more than 15%. The planner's reserve of half
the decoding time covers that error.

## Slow phones and malicious senders

`--preset malicious --cells 2` with `--set decode_mb_s=100` had 2, 2 and 8 late requests in seeds 32 to 34, by up to 4 s. An audit
counted as overdue after 0.5 s even when the origin had answered, and only the phone's own hashing job was waiting behind a decoding.
The phone then took the origin for unusable, and ran a correction, which costs three decodings. Now only missing origin hashes make
a check overdue. Seeds 32 to 36 have no late request, and the longest wait in seeds 32 and 34 is 18.4 s.

## The calibration's clock

The test with full-size clips once had a request refused on a busy machine, and load shedding was the guess. On 2 contended cores it
failed at the first try with a shed share of 0. The six phones had calibrated decoding times of 0.37 to 1.9 s for the same clip, and up to 3.4 s
beside 6 busy loops, because the calibration read the wall clock while other processes started. The slowest one's usable time fell from 15.0 to
12.8 s, and its request was infeasible. An app's start is as busy, and a phone that is refused runs no job that would correct its rate. The
calibration now reads the thread's CPU clock. Jobs still use the wall clock, so lasting contention counts.
