# A restarted replica did not retake a lightly loaded cell

State: fixed

An independent model tester (takeovers) found this gap in [an earlier fix](restarted-planner-never-retakes-cell.md).

**Symptom.** With `replicas_per_phone = 2`, replica 0 was cut from 15 of 20 phones. After a restart of replica 1, replica 0 kept the cell. At one request every 2 s, all 15 requests of the cut phones were refused as `Unavailable`. With the default connections, they completed.

**Cause.** A phone sends `Request` once. Against a planner that has a phone, `accept_unresponsive_reports` needs 3 phones within 1 s, or reports that span at least 0.4 s.

**Fix.** A `Request` at a standby counts as a continuous report for 2.4 s, while the planner has fewer phones than the standby. Only one request does so at a time, so it forms no quorum,
and the limit for fewer than 3 phones applies: one takeover in 30 s, and none within 30 s after a peer has replaced this replica. That also covers the requests that TCP delivers after a partition.

On real processes, with a rebuilt script and one run each, 0 of the 15 requests completed before, and 15 after. The first was accepted after 0.51 s.

**Cost.** One phone can cause that takeover with a `Request`, as it could with `PlannerUnresponsive`.

**Tests** in xorcast-control: `single_requests_to_a_restarted_planner_replace_a_planner_that_lacks_phones`, which failed without the fix, `one_request_causes_a_retake_before_its_commit_timeout` and `requests_of_one_lying_phone_cause_few_takeovers`.
