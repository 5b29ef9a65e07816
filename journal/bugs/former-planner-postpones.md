# A former planner postponed a request by 80 s

State: fixed

The sweep from seed 3000000 found it (`random-pauses` 3000246): two requests exceeded their bound, by up to 1.2 s.

**Cause.** A phone's `Resume` reached a partitioned planner only at the heal, 8 s later. That replica took the request as overdue and postponed it,
and the phone accepted a later deadline from any replica.

**Fix.** The phone takes `Rescheduled` only from its current planner, as it does a refusal or a grant.

**Tests.** `resume_that_a_partition_has_delayed_postpones_no_request` (xorcast-sim), whose workload was late without the fix, and
`former_planner_postpones_no_request` (xorcast-phone-core).
