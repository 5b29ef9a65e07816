# After a partition of the planner, requests that have ended count as open

State: open

Found by an independent model tester (core). After 7 of 22 partitions of a planner under load, `phase placement` waited 18 or 37 s for 1 to 27 requests that had ended. No request was late.

**Cause.** The test shows one mechanism; it has not been confirmed on the real processes. If the former planner's log catches up before its heartbeats do, its requests
are missing from the state, and `propose_reopenings` reopens all that are before their deadline. The leader expires them 20 s later.
That does not explain the wait of 37 s, which suggests an `Admit` that committed after the heal, or a `Close` that was [not repeated](bug-close-ignored-after-takeover.md).

**Fix to try.** Reopen a request only if its phone has reported progress within the last `MAX_PROGRESS_INTERVAL`, and commit the closes of a term that has ended. No fix has been attempted.

**Test.** `closed_request_stays_closed_after_a_partition_of_its_planner` (xorcast-control) is expected to fail. `closed_request_stays_closed` is its control.
