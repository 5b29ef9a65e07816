# `status` still named a lost low rendition after its repetition

State: fixed

An independent model tester (operator) repeated `clip update --low-rendition` after a restore.

**Cause.** Only a publication or a takedown removed a lost change.

**Fix.** An update removes it if the clip then has exactly the lost files.

**Test.** `operations::lost_operations::only_the_update_that_repeats_a_lost_one_ends_its_problem`.
