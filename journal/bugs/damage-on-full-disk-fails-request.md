# On a full disk, one damaged sector failed an accepted request

State: fixed

A lead of an independent model tester, confirmed by reading.

**Cause.** A download replaces a damaged file or symbol log by a new buffer. Creating one requires the free space of a new download, which is right before an acceptance,
and was also required after it.

**Fix.** A replacement needs no free space. It writes what the disk takes, and keeps the other blocks on the heap, as a download already did when the disk filled up under it.

**Cost.** Up to the clip's size of heap, in that double fault.

**Test.** `segments::damaged_file_and_log_are_replaced_on_a_full_disk` in xorcast-phone-core.
