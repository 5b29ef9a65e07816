# `check` reported `invalid_seek` for two seeks before an acceptance

State: fixed

An independent model tester (deadline) found it in the simulator. No request was late or wrong.

**Cause.** A client measures a seek until the next one. When both preceded the acceptance, the first one's row claimed playable bytes
before the request had any, which the checker rightly rejects.

**Fix.** The client writes no row for such a seek.

**Test.** `seek_that_is_replaced_before_the_acceptance_has_no_row` (xorcast-workload).
