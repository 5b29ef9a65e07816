# A share was shown as 100.0% although requests had failed

State: fixed

An independent model audit of the history found it: 45f15b5 had fixed it, and the next commit, 717547b, removed the fix and its test
without saying so. Seven failures in 15,000 requests showed as 100.0%.

**Cause.** `format_share` rounded to the nearest tenth of a percent. The text report, report.html, `plan`, `readiness` and the
dashboard's readiness rows each rounded in the same way with their own code.

**Fix.** All of them call `format_percentage`, which shows 0% only for none and 100% only for all. It costs nothing.

**Test.** `share_is_rounded_to_neither_none_nor_all` in xorcast-dashboard is back. With the old rounding it gets 0.0% and 100.0% for 1
and 99,999 of 100,000.
