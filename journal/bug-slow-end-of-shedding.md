# A replica sheds originals for 10 s after a CPU shortage

State: open

A model's audit of the tests found that 14c9302 had doubled a test's recovery time of 6 s, when it halved the step by which shedding falls.

**Why it stays.** Accepted requests keep a planner busy for up to a deadline, so a faster recovery can overload it again and make requests
late. Only runs of real processes on a quiet machine can show whether the earlier step is safe, and none was made. No fix was attempted.

**Test.** `shedding_ends_within_120_rounds_of_a_cpu_shortage` in xorcast-control is expected to fail.
