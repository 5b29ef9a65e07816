# A CSV file with `7,39%` and `12.5` was rejected

State: fixed

A regression of [the check for mixed decimal marks](csv-mixed-decimal-marks.md), found by an independent model tester (media).

**Cause.** Any three characters after a mark counted as a possible group of digits.

**Fix.** They must be digits.

**Test.** `percent_sign_and_exponent_are_no_digits_of_a_group` in `xorcast-csv` failed without the fix.
