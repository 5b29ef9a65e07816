# An origin that reached no replica kept admission paused

State: fixed

Suspected by an independent model tester, and reproduced by the test below: `config set deadline_s=30` paused admission, and still waited for
that origin after 40 s.

**Cause.** The origin answered the replicas with its old revision, so the rollout waited for it, but it could not learn of the new one.

**Fix.** An origin whose reports reach no replica is down for a rollout. When it learns of the change, it restarts at once.

**Cost.** Like any origin that is cut off, it keeps the old settings meanwhile, [unless it reaches another origin](partitioned-origin-keeps-old-cap.md).

**Test.** crates/xorcast/tests/system/operations/moves.rs: `origin_that_reaches_no_replica_does_not_keep_admission_paused`, which fails without the fix.
