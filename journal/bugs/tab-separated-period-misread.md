# In a file with tabs, 1.500 beside 900 became 1.5

State: fixed

A model tester found it after [the fix for semicolons](column-under-another-name.md).

**Cause.** The check ran only for semicolons, but a spreadsheet writes tabs in every locale.

**Fix.** It runs for every separator but the comma. The message names a spelling that the file's separator permits.

**Cost.** A file with tabs is refused if all its fractions have exactly three digits, none is below 1, and their column also has an integer.

**Test.** `period_before_three_digits_is_ambiguous_beside_integers_with_tabs_and_bars` in xorcast-csv.
