# With mixed decimal marks, a weight of 4,000 became 4

State: fixed

An independent model tester (clients) had `2.5` and `4,000` in a file with semicolons, and `1 240,5` and `4.000` in one with tabs.

**Cause.** Only a decimal comma, and only with semicolons, showed that the other mark groups digits.

**Fix.** Either mark shows that, with any separator, and the file is rejected.

**Test.** `either_decimal_mark_shows_that_the_other_groups_digits` in `xorcast-csv`.
