# An origin whose disk was briefly full never stored a revocation or a takedown

State: fixed

An independent model tester (operator) filled both origins' disks during a revocation and a takedown. After a later restart and restore, the token wrote
again, and `status` named no takedown.

**Cause.** The files were written only when their content changed, and a failure was only logged.

**Fix.** A failed write is repeated every second.

**Cost.** None. An origin that stops while its disk is still full loses the change; the write does not wait for it, so a full disk cannot block a takedown.

**Test.** `origin_health::origin_stores_the_revocations_and_the_catalog_record_once_it_can_write_again`.
