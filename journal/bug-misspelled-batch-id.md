# A part with a misspelled `batch_id` was committed at once

State: fixed

An independent model tester (recovery) noted that such a part took effect despite `is_last=false`.

**Cause.** The replica read the query only if it contained `batch_id`.

**Fix.** A query with any parameter of a batch must have all three, or the request gets a 400 that names the missing one.

**Test.** `repeated_writes::part_without_a_batch_id_is_rejected` failed without the fix.
