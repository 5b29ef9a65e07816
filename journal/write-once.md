# Writing a clip once

**Problem.** A request wrote each byte to the symbol log, and again to the clip: 298 MB for 150 MB.

| Option | Bytes written per byte | |
| --- | --- | --- |
| Leave cached pieces in the cache | 2, less the cached share | A stripe would need a read of 1,344 bytes from each piece, without its checksum |
| Write source symbols at their final offsets | About 1.2 in system calls | 112,000 writes. A page has three symbols that arrive seconds apart, so writeback can store it three times |
| Decode in place | 1 in dirty pages | Only if no writeback comes between. It also overwrites pieces that orders still name, and a seek's blocks overwrite the log |
| **The clip refers to the log** | 1, plus the share of recovered symbols | Both files stay append-only |

Only the last was built. A decoded stripe becomes a list of extents, of 8 bytes each: in the log for source symbols, and after the clip's end for recovered ones. A read sorts its extents and joins those
that are near. The space that was reserved for the stripe is released. A stripe with at most half of source symbols is copied as before, because a reference keeps the whole log.

One request of 150 MB over multicast, from one sender with an empty cache, so with few recovery symbols. The machine had a load average of 100, and only 0.4.0 is a release build. Three runs each:

| | Written | Read | CPU s |
| --- | --- | --- | --- |
| 0.4.0 | 298 MB | 303 to 305 MB | 1.35 to 1.45 |
| With the [radio's changes](phone-radio-cost.md) | 298 MB | 300 to 305 MB | 0.86 to 0.90 |
| And the references | 153 to 158 MB | 336 to 339 MB | 0.82 to 0.86 |

With a fifth of recovery symbols, as in a typical placement, arithmetic gives 1.2. That mix was not measured.

**The target of 0.35 CPU s is missed.** Saving the write gained less than expected, because the final hash now gathers its input. The profile has 22% in Reed-Solomon, 10% in BLAKE3, and 26% in copies and zeroing.
The floor of 0.14 s, from an idle machine, has no decoding and one hash. Next would be hashing the file as its stripes are decoded, and a decoder whose cost follows the number of missing symbols.

## Where the CPU time goes

`scripts/measure-data-path xor`, a release build, 0.97 CPU s. Its requester gets 45% of its symbols as recovery symbols, and so writes 1.45 bytes per byte. With one sender (`multicast`), it takes 0.79 s and writes 1.08.

| Work | Approximate share | Avoidable |
| --- | --- | --- |
| Reed-Solomon, with its loads and zeroing | 24% | A third on x86, by radix-4 butterflies. NEON is bound by its multiplications, so phones would gain nothing |
| Writes, with their checksums | 17% | The copy of the cached pieces, if a damaged cache may show late |
| Reads of the log and of cached pieces | 12% | The second read of the log |
| BLAKE3, for stripes and then for the file | 8% | Half, with the second read; storage damage would then show only after the completion |
| Receiving and parsing frames | 15% | A third |
| Copies between buffers, and the rest | 24% | Half |

The shares that remain add up to about 0.6 s on this machine, so **0.35 s is below the roofline of a decoder**; the floor of 0.14 s has none. Parsing headers in place, allocating batches once and counting held pieces stripe by stripe
gave 1.09 to 1.06 s and 0.88 to 0.87 s in dev builds, which is within the noise. A decoder by syndromes is no remedy either: with 7% of 1,570 symbols missing it needs 172,000 multiplications per column, against about 25,000.

Writing recovered symbols over the recovery symbols in the log would keep a completed clip at its own size. It was not built, because orders can still name those pieces.

**Costs.** A completed clip keeps its recovery symbols, so it takes up to 1.5 times its size instead of once, and up to 0.9 MB of heap. A player's read of shuffled symbols needs up to one system call for each.
Damage to the log is now damage to the clip; the replacement clip is a plain copy.
