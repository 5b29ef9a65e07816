# A changing crowd reduces the redundancy of a cell

State: open

An independent model tester (operator) found it on real processes. New phones do not reuse absent phones' roles, so a changing crowd reduces a cell's redundancy over several matches.

**Cause.** `enrol_phone` gives the lowest role that was never used, and pieces are balanced only within consecutive roles. With 30% turnover, 3 of 20 clips were rebuildable at the tolerated refusals in the fifth match.

**Attempts.** No small, safe design was found. A test was dropped because its control failed too.

**Test.** None in the repository.
