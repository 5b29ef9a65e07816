# An origin that reached no replica accepted revoked tokens

State: fixed

A lead, confirmed by reading: the replicas were an origin's only source of revocations.

**Fix.** Each origin reads the others' lists once a second. The set only grows, so the union needs no order.

**Test.** `origin_that_reaches_no_replica_gets_revocations_from_another` in crates/xorcast-origin.
