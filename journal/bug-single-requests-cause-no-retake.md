# A restarted replica does not retake a lightly loaded cell

State: open

An independent model tester (takeovers) found this gap in [an earlier fix](bug-restarted-planner-never-retakes-cell.md).

**Symptom.** With `replicas_per_phone = 2`, replica 0 is cut from 15 of 20 phones. After a restart of replica 1, replica 0 keeps the cell. At one request every 2 s, all 15 requests of the cut phones are refused as `Unavailable`. With the default connections, they complete.

**Cause.** A phone sends `Request` once. Against a planner that has a phone, `accept_unresponsive_reports` needs 3 phones within 1 s, or reports that span at least 0.4 s.

**Attempts.** None, for lack of time.

**Test.** `single_requests_to_a_restarted_planner_replace_a_planner_that_lacks_phones` (control), expected to fail.
