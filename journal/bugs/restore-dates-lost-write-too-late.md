# A restore lost a confirmed write from before the time that it named

State: fixed

A model tester found it when trying to break [that statement](restore-loses-confirmed-placement.md). The replicas confirmed a takedown while the origins were down. One origin returned, and was still fetching the log when all replicas were lost.
The restore warned only of writes after a time 3.2 s later than the confirmation, and the clip was back.

**Cause.** An origin reported the time of its last contact at once, but a write only after it had heard of it for 1.5 s.
The time was also that of the last answer, although the rest of that majority could be 3 s older.

**Fix.** An origin also reports the latest write that it has heard of, and a restore whose logs lack it says that it loses such writes. The time is that of the oldest request in the latest majority.
The statement needs no `--accept-data-loss`, because such a write is usually unconfirmed, and on its way to an archive.

**Cost.** One more field in an origin's report, and a further line after a failure during a write.

**Test.** `operations::archives::restore_names_the_loss_of_a_confirmed_write_that_a_restarted_origin_has_not_archived` (system).
