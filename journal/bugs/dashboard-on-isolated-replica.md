# The dashboard stayed on a replica without a majority

State: fixed

Found by an independent model tester (operator tools). With replica 0 partitioned, `xorcast dashboard` showed a frozen state and blamed the two healthy replicas. `status` listed no problem.

**Cause.** The proxy took the first page, and an isolated replica has one. `status` counted a replica as reached by itself.

**Fix.** The proxy prefers a replica whose `/readyz` succeeds. The page of an isolated replica that sees the others serve says that it is
outdated. `status` names a replica that none of the serving ones reaches.

**Cost.** One more request for each update.

**Test.** crates/xorcast/tests/system/partitioned_replica.rs, which fails without the proxy's fix. The tester's script passes with its trigger,
with `--peer-port`, and without the trigger. The alert on the isolated replica's own page has no test.
