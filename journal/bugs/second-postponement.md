# A second suspension was postponed by the first one's duration again

State: fixed

A sweep of the stored workloads with other seeds found it (`two-stalls-801287`, `--set seed=801295`). A phone was suspended for 13 s and then
for 1.5 s. The second suspension postponed its request by 9.4 s, beyond the bound.

**Cause.** The planner kept the highest `stalled_ms` that the phone had reported. A report that crossed the first `Rescheduled` still included that postponement.

**Fix.** A postponement follows from the value in the `Resume` itself.

**Test.** `report_that_crosses_a_postponement_does_not_lengthen_the_next_one` (xorcast-planner), seen failing without the fix.
