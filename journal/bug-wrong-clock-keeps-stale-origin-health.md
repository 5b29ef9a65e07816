# Origin health is stale with one replica down and one wrong clock

State: open

A model developer found it on real processes. With one replica down and another's clock wrong, a running origin can be reported as down.

**Cause.** Unknown. A second developer did not reproduce it. `write_batch` and `record_origin_report` can both discard a report because of a clock.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
