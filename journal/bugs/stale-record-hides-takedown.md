# A discarded restore hid a lost takedown that one origin had missed

State: fixed

An independent model tester (operator) restored a backup without the clip, and then one with it. `status` named no takedown, and a phone played the clip.

**Cause.** The first attempt retained the files of the stale origin's record, and a clip with retained files counts as not taken down.

**Fix.** A record retains no file of a clip with [a later revision](second-restore-misses-origin.md), and a record with a later takedown ends the retention.

**Test.** `restoration::stale_record_in_a_discarded_restore_hides_no_takedown` in crates/xorcast-control.
