# A second torn write of the index lost the whole cache

State: fixed

This was a lead of an independent model tester, which a model developer reproduced with a limit on the file size.

**Cause.** The phone always overwrote `index` first, also when an earlier crash had torn `index.copy`.

**Fix.** A damaged `index.copy` is written first.

**Cost.** Each commit of the cache reads that file.

**Test.** `second_torn_index_write_keeps_an_intact_copy` (phone).
