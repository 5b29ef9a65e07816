# A request that failed before its acceptance counted as late

State: fixed

An independent model tester (operator) requested a clip three times on a phone with a full disk. The totals had no accepted request and three late ones, which triggers the first recommended alert. 0.3.0 does the same.

**Cause.** The phone reported every failure as `Late`.

**Fix.** A failure before the acceptance is reported as `Cancelled`.

**Cost.** The totals do not tell such failures from cancellations.

**Test.** `failure_before_the_acceptance_is_not_late` (xorcast-phone-core) failed without the fix.
