# After a partition of the planner, requests that have ended count as open

State: fixed

Found by an independent model tester (core). After 7 of 22 partitions of a planner under load, `phase placement` waited 18 or 37 s for 1 to 27 requests that had ended. No request was late.

**Causes.** If the former planner's log caught up before its heartbeats did, `propose_reopenings` reopened its requests, which the successor had closed.
A `Resume` that the partition had delayed did the same. A delayed `Request` is admitted again, and the phone answers with a `Close`; a replica dropped that if its term had ended.

**Fix.** A request of which the state has no record is reopened only after its phone has reported for another 0.5 s. Delayed messages arrive together.
A replica commits a phone's `Close` with or without a term. The close of its own refusal still ends with the term, because the successor may have accepted that request.

**Not used.** Requiring one recent report, which a delayed one satisfies. Never reopening such a request, which would miss those that a restore has dropped.

**Cost.** After a restore, commands wait for a running request about a second later. A delayed `Request` whose admission commits after the end of the term
gets no `Accepted` and so no `Close`; the leader still expires it.

**Tests** in crates/xorcast-control/tests/control/reopening.rs, seen failing without the fix: `closed_request_stays_closed_after_a_partition_of_its_planner`,
`messages_that_a_partition_has_delayed_reopen_no_closed_request`, `close_commits_after_the_term_of_its_planner_has_ended` and `standby_commits_a_close`.
In one run of each build on real processes, an ended request was open after 2 of 5 partitions before, and after none of 5 with the fix.
