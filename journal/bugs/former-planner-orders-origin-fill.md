# A former planner sent a cell's fills to the origin

State: fixed

An independent model tester suspected it from the code, and a simulation reproduced it. After a partition of the planner for 10 s, unfinished caches
cost the origin 58 copies of a clip instead of fewer than 8.

**Cause.** The partitioned planner's leases expired, so it found no sharer and answered every demand with `UseOrigin`. The phones received that after the heal, and obeyed it.

**Fix.** A phone takes fill commands only from its current planner. It repeats its demand, so a planner whose command it has dropped sends it again.

**Cost.** None.

**Test.** `former_planner_sends_no_phone_to_the_origin` (xorcast-sim), seen failing without the fix. It was not run on real processes.
