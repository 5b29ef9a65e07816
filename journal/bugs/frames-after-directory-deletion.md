# A sharer transmitted for up to 10 s after its data directory was deleted

State: fixed

An independent model tester (clients) deleted the directory of a running sharer, which ends its consent. It sent 2,168 frames for a request that came 1 s later. 0.3.0 does the same.

**Cause.** Only a poll, every 10 s, withdrew the consent.

**Fix.** Each lease renewal and each transmission also starts that check. An idle sharer now sends no frame. The check runs beside the transmission, so that slow storage
delays no order, and a sharer that already has a lease can [still start the order that reveals the deletion](first-order-after-directory-deletion.md).

**Cost.** Two `stat` calls on another thread per order or renewal.

**Test.** `transmission_after_a_deletion_of_the_data_directory_withdraws_the_consent` in xorcast-phone failed without the fix. The tester's script passes.
