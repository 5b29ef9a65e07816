# Concurrent `readiness` queries wait in turn for a blocked replica

State: fixed

An independent model tester (catalog) found it on real processes. While a replica's API port dropped packets, concurrent `readiness` queries waited 2 s each, in turn.

**Cause.** A regression of 964a89a: `wait_for_attendance` ran under `QUERY_LOCK`.

**Fix.** A query waits for the attendance before it takes the lock. If a period has begun meanwhile, it waits again, because it would otherwise count no phone.

**Cost.** Concurrent queries can each commit the same unrecorded phones. They still wait 2 s for the blocked replica's phones, but together.

**Test.** The system test `readiness_queries_wait_concurrently_for_a_blocked_replica` failed without the fix.
