# The overflow of a saturated bus can starve an uncached clip

State: fixed

A sweep of the stored workload `two-stalls-700666` with other seeds found it: up to 3 requests for one clip are late, by about 3 s.
Its origin has 15% of the bus's rate, and it has three replica faults and stalls.

**Cause.** It is a case of [a takeover that forgets suspended requests](takeover-forgets-suspended-requests.md). Eleven requesters are suspended from 6.7 to 25.7 s,
and a replica crashes at 12.2 s and returns at 22.2 s. The planner admitted the clip at 25.1 s, and the returning requests then overflowed the bus.
That, and not the suspected drift of the bus, made the cell need 140 to 160% of the origin, which serves the earlier deadlines first.

**Fix.** That bug's. In 20 seeds, the cell now accepts 4 requests for the clip in the 5.7 s before the return, instead of 22. None of 400 seeds has a late request.
Before, each of two sets of 100 had at least one.

**Cost.** This workload's mean served share falls from 52% to 49%.

**Earlier attempts.** A new planner that starts from the ledger's utilization instead of an idle origin left the same 3 of 20 seeds late, and was not kept. With an overloaded origin,
the bus now first uses the time of three takeovers instead of two: 1 of 20, measured with both changes. That change was made because the workload's own seed failed, and the sample is small.
Before this release's changes of admission, 9 of 40 were late. Not tried: serving pieces that no sharer holds before any overflow.

**Test.** `overflow_of_a_saturated_bus_delays_no_uncached_clip` (xorcast-sim), which failed without the fix.
