# A report that arrives after `phase placement` counts in the next match

State: open

Suspected by an independent model tester, and reproduced in the state machine: a request is accepted in one match, and its phone's report
that it was late counts in the totals of the next.

**Cause.** A report has neither a time nor a match number, so it counts in the match in which it commits.

**Fix.** None was attempted. A report needs its request's age, and the state the time at which each match ended.

**Test.** crates/xorcast-control/tests/control/delayed_reports.rs, which is expected to fail.
