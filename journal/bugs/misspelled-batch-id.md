# A part with a misspelled `batch_id` was committed at once

State: fixed

An independent model tester (recovery) noted that such a part took effect despite `is_last=false`.

**Cause.** The replica read the query only if it contained `batch_id`.

**Fix.** Any query must have exactly the three parameters of a batch, or the request gets a 400. The first fix looked for one correct name, so another tester (clients)
still committed a part in camel case.

**Test.** `repeated_writes::part_without_a_batch_id_is_rejected` and `part_whose_parameters_are_all_misspelled_is_rejected`.
