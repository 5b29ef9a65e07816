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

## Prefetch

The first version fetched only the original's first segment. In the real cell, half of the swipes got the low rendition, which then had
no prefetch: p50 0.117 s, against 0.132 s without any (on a machine with a load average above 100). The low rendition adds an eighth of
the bytes, so both are fetched.

