# On a full disk, a lower quota freed no space

State: fixed

An independent model tester (clients) lowered the quota of a phone with 600 clips on a full disk. The file of the pieces kept its 29.8 MB under a quota
of 20 MB, and a request failed with "0 bytes are free". 0.3.0 has the bug too.

## Cause

A compaction splits extents, so its index can need another block. `commit` truncated the file only after it had saved that index.

## Fix

If the disk is full, `commit` truncates first and saves again. A crash in between would leave an index that refers to the truncated slots, and so forget
placed pieces. The moves follow from that index, so `open` applies them if the file has exactly the compacted length. Checksums cover each piece's identity,
so a file that has this length for another reason yields no wrong piece.

Considered: compacting in smaller steps, which still fails if the index ends at a block boundary, and reserving space, which existing caches lack.

## Cost

None in the format. If another program takes the freed space before the second save, the eviction is repeated later.

## Test

`eviction_that_enlarges_the_index_works_on_a_full_disk` and `moved_pieces_survive_a_crash_between_the_truncation_and_the_index` in `xorcast-phone/tests/cache.rs`.
