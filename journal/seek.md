# Seeks and prefetches

## Problem

The last segment is 70% of a clip and one codeword, so a seek into it waited 13 to 18 s under load. Prefetching the next clip of a
feed cost a whole admission. Stored clips had to gain both without a refill.

## Verifying a part of a segment

| Option | Why, or why not |
| --- | --- |
| More segments | An earlier measurement put the cost at 3 points of served share, and every phone would refill |
| Complete and decode only the stripe at the position | Right at full size: a stripe plays for 0.84 s, and costs only its deficit. At scale 50, or for a long clip, a stripe is the whole segment |
| A hash per second of playback in the manifest | Stored manifests would need a new signature, and each acceptance would grow |
| Trust the origin's TLS connection, or its 4-byte symbol hashes | Not a check against the signed manifest |
| A Merkle proof per fetch | About 500 bytes each time, but symbols from the cache or a peer could not be verified without a fetch |
| **A short stripe is decoded; a long one is verified by the inner nodes of its BLAKE3 hash** | 4 kB once per stripe, and no format changes |

The origin stores pieces, and has one checksum per piece. One stripe of a full-size segment is 2 MB, but checking it would read 104 MB.
Seeks therefore read parts of pieces unchecked. The phone stores those symbols as unverified, with no sender to blame. Had it stored them
as verified, one wrong byte on the origin's disk would have restarted the segment and made the request late.

## What a seek costs

With one stripe, a fetched symbol is a whole piece, so it replaces a transmission; the phone reports its piece set so that the bus does
not repeat it. The remaining cost is that the origin's spare grants would have chosen pieces with more airtime. With 50 stripes, the
fetch completes some stripes while the bus still sends whole pieces for the others, so it saves no airtime, but needs only the deficit.

Completed stripes accept no further frames. Counted in the rule "a piece is held if most stripes have it", they would have made the
planner repeat pieces that had arrived, so that rule now skips them.

The simulator's symbols have 4 bytes, and a BLAKE3 chunk of 1,024 bytes would have been 7 s of playback. A workload with seeks therefore
has pieces of 64 bytes.

## Telling a seek from a read

A player reads as far ahead as it can, so its reads do not say when it needs a byte; serving each waiting read would move the rest of
the clip to the origin. A playhead advances at the playback rate instead, and stops 5 s of playback after the last read. A read at the end of the
verified prefix is no seek. A jump within the player's own buffer causes no read at all, although the later segments are then needed
earlier, so the app can also report the position.

Chromium's HLS player starts a jump only when its open request has ended, and that request usually waits at the end of the prefix: 4 of
8 seeks took 3 s or ended with the download. A reported jump therefore also fetches the short reads that are waiting.
An MKV whose player had run out of data behaved alike, so it fetches the first second of a long one. Without a report, such a seek waits.

## Prefetch

The first version fetched only the original's first segment. In the real cell, half of the swipes got the low rendition, which then had
no prefetch: p50 0.117 s, against 0.132 s without any (on a machine with a load average above 100). The low rendition adds an eighth of
the bytes, so both are fetched.

## Results

Reference preset with `--seek-share 0.1`, on the planner of release 0.2.0. Real runs shared a 32-core machine with other work.

| Run | Served without, with seeks | Wait after a seek, p50 and p99 |
| --- | --- | --- |
| Simulated, 4 cells, seed 9001 | 88.1%, 87.6% | 0.07 s, 0.11 s |
| Simulated, 8 cells, seeds 9002 and 9003 | 87.8%, 87.2%; 87.5%, 86.8% | 0.05 s, 0.08 s |
| Simulated, 1 cell at `--scale 1`, seed 9001 | 89.1%, 88.3% | 0.13 s, 0.24 s |
| Real, 1 cell at `--scale 100`, seed 9001 | not run, 88.8% | 0.26 s, 0.34 s |
| `workload stress --preset random --count 300`, every viewer seeking | 86.6%, 85.4%; none late | |

Chromium, with range requests alone, resumed MP4, MKV and HLS clips of 8 MB after 0.15 to 1.1 s (7 seeks in a small loaded cell).

One further phone in that real cell, with low renditions, made 20 requests from 30 s on, cancelled each after 2 s, and prefetched
the next clip 0.1 s after each request. Playback could start after 0.056 s (p50; at most 0.074 s) and 11 got the original. Without
prefetches: 0.132 s, and 10.

A seek gets only what rescue grants leave. That planner kept the origin busy with them for a phone without a radio whose clip took 9 s of
the whole cap, and a seek waited 8.4 s. With rescue grants only at the pace that the deadline needs, it waits 1.7 s.

## A small origin

`workload generate --preset demo --demand 3 --cells 2 --cell-size 100 --low-rendition-ratio 0.125 --seek-share 0.3 --seed 9101` has a median wait
of 6.2 s. Its origin is at its cap of 60 Mbit/s throughout, which is three streams, and 78 viewers seek within 30 s. Each needs a stream until its
last segment decodes. The same preset with one cell and a tenth of the viewers seeking waits 0.36 s. Serving the newest jump first would shorten
the measured wait and stall every player right after it, so it was not built. A real gain needs the planner to move the last segment forward on the
bus, which costs that request its XOR partners.

## Real processes with the priced schedule

One reference cell at `--scale 100`, on a shared 32-core machine. For swipes, four phones that had no other request each made 20, in a cell with low
renditions. Two prefetched, and a second run exchanged their roles.

| Seed | Wait after a seek, p50 and p99 | Start with a prefetch, without | Originals of 80 with a prefetch, without |
| --- | --- | --- | --- |
| 9111 | 0.27 s, 0.34 s | 0.05 to 0.06 s, 0.13 to 0.17 s | 49, 49 |
| 9112 | 0.29 s, 0.40 s; in another run 0.28 s, 1.23 s | 0.06 s, 0.14 to 0.17 s | 49, 51 |

Two further runs of seed 9112 coincided with load averages of 440 and 620, and had late and slowly refused requests. They were repeated.

In `demo --clips`, 24 videos of 2 to 40 MB started in Chromium after 0.13 to 1.37 s, the slowest being HLS with files of 6 s. Those with files of 4 s
needed at most 0.95 s, and MPEG-TS in ffmpeg 0.8 to 1.5 s, at load averages of 150 to 240.
