# A batch that ended in a forecast always got `missing_part`

State: fixed

A model suspected it from the code. That code tells a client to send all parts again, which cannot help.

**Cause.** Only publications and updates were merged, and every other sequence counted as incomplete.

**Fix.** From command level 2, parts of forecasts commit together, and any other mixture gets 422 with the rule.

**Cost.** None.

**Test.** `batch_of_forecasts_commits_and_a_mixed_one_is_not_taken_for_incomplete`.
