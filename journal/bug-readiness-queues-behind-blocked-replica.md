# Concurrent `readiness` queries wait in turn for a blocked replica

State: open

An independent model tester (catalog) found it on real processes. While a replica's API port drops packets, concurrent `readiness` queries wait 2 s each, in turn.

**Cause.** A regression of 964a89a: `wait_for_attendance` runs under `QUERY_LOCK`.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
