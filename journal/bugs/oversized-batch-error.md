# A batch beyond the catalog's limits was told to send its parts again

State: fixed

Suspected by an independent model tester, and confirmed by a test.

**Cause.** Staged parts above 40 MB of posters or 10,000 clips displaced the oldest part, also of the same batch. The last part then found one missing, at every attempt.

**Fix.** A part that takes its own batch beyond a limit is rejected with that limit, and displaces nothing.

**Test.** `api_writes::part_that_takes_its_own_batch_beyond_a_limit_is_rejected_with_that_limit` in `xorcast-control`.
