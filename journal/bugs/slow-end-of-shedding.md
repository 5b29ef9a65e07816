# A replica sheds originals for 10 s after a CPU shortage

State: fixed

A model's audit of the tests found that 14c9302 had doubled a test's recovery time of 6 s, when it halved the step by which shedding falls.

**Cause.** The step was small at any load, because accepted requests keep a planner busy for up to a deadline, and a fast recovery near the limit can overload it again.

**Fix.** The earlier step applies after a window without a pause in which all rounds and the median echo stayed within half of their limits. Otherwise the small one does.

**Cost.** None was shown. On real processes, 6 cells of 120 phones had all replicas beside 30 busy loops for 4 s. Two runs served 51.5% and 50.3% before, and 46.1% and 50.3% after,
with no late request. The machine was busy, the low run was not analyzed, and the shed share was not recorded. A full venue that overloads its own replicas was not run.

**Tests** in xorcast-control. `shedding_ends_within_120_rounds_of_a_cpu_shortage` was an expected failure. `shedding_ends_slowly_while_rounds_or_echoes_are_near_their_limits` is its control.
