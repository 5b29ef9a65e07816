# Origins never left a partitioned replica to read the catalog

State: fixed

Found by an independent model tester (storage). While replica 0 was cut off from the other replicas, an origin copied no clip that it had
missed, answered `/readyz` with 200, and could not become ready after a restart.

**Cause.** The origin cancelled each read after 4 s. A replica without a majority answers probes, and refuses only after 5 s. `ApiClient`
changed its preferred replica only after an answer, so every read went to replica 0.

**Fix.** The origin's read has no timeout of its own. In `ApiClient`, a failed or cancelled attempt moves the preference to the next replica,
so no other caller's timeout can repeat the mistake. The client also reads each body inside the failover: from the code, a replica that
stopped in the middle of a response held its caller for up to 600 s. `slow_transfers::reads_fail_over_in_the_middle_of_a_response` covers a
response that ends early; it was written after the fix. `/readyz` returns 503 once the catalog is 20 s old.

**Cost.** The first read during such a partition takes 5 s.

**Tests.** crates/xorcast-origin/tests/server/partitions.rs: `origin_reads_the_catalog_while_the_first_replica_is_partitioned` and
`caller_with_a_short_timeout_reaches_the_majority`. Both fail without the fix. The tester's script passes with and without its trigger.
