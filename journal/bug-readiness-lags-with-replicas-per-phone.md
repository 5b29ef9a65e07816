# With `replicas_per_phone`, `readiness` omits phones for about a second

State: open

A model developer found this remainder of [an earlier bug](bug-readiness-counts-no-phone-after-match.md). It affects phones that have just connected, and the change of period 3 hours after a match.

**Cause.** A replica commits its own phones before it answers. The others commit theirs every 0.5 s, at most 4,096 at a time.

**Options.** No fix was built. An exact answer needs a message that makes every replica commit first. A fixed wait would delay every query, and still be inexact.

**Test.** `every_replica_counts_a_phone_that_connects_to_only_two` (system) is expected to fail.
