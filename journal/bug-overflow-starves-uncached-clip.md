# The overflow of a saturated bus can starve an uncached clip

State: open

A sweep of the stored workload `two-stalls-700666` with other seeds found it: up to 3 requests for one clip are late, by about 3 s.
Its origin has 15% of the bus's rate, and it has three replica faults and stalls.

**Cause, as far as traced.** About a second after the clip's admission, the cell needs 140 to 160% of the origin. A small drift of the saturated bus would
explain that, but its source was not found. The origin serves the overflow first, because its deadlines are earlier, although nothing else can supply that clip.

**Attempts.** A new planner that starts from the ledger's utilization instead of an idle origin left the same 3 of 20 seeds late, and was not kept. With an overloaded origin,
the bus now first uses the time of three takeovers instead of two: 1 of 20, measured with both changes. That change was made because the workload's own seed failed, and the sample is small.
Before this release's changes of admission, 9 of 40 were late. Not tried: serving pieces that no sharer holds before any overflow.

**Test.** `overflow_of_a_saturated_bus_delays_no_uncached_clip` (xorcast-sim) is expected to fail.
