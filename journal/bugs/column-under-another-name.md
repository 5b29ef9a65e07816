# A time or a cell under another column name was ignored

State: fixed

A model tester gave a forecast the column `cells`, and one cell's weight became the venue's. The correct `cell` got a warning that it has no effect. By reading, `Available From (CET)` gave no embargo, and `1.500` beside `900` became 1.5 in a file with semicolons.

**Cause.** `cell` was not among the known columns, other systems' names matched only exactly, and only a decimal comma showed that a period groups digits.

**Fix.** A column is an error if it has the words of a time or a cell that the file lacks. With semicolons, a number such as `1.500` is an error if its column has an integer and no number shows a decimal period.

**Cost.** An unrelated column such as `embargo_reason` must be renamed or removed.

**Test.** `time_or_cell_under_a_longer_name_is_an_error` and `period_before_three_digits_is_ambiguous_beside_integers_and_semicolons`. None of 133 variants of two files was misread.
