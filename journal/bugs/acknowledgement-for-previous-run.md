# An acknowledgement for the app's previous run discards request reports

State: fixed

CI found this: `every_replica_counts_a_phone_that_connects_to_only_two`, which restarts a phone 20 times, waited for ever for a viewer. It had passed both earlier runs of the whole suite.
With 40 restarts and 16 copies on four cores, its script lost a viewer in 2 of 16 runs. The phone had its clip, but the totals and the demand lacked the request.

**Cause.** Each run of the app numbered its reports from 1. A replica commits reports up to 0.5 s after they arrive, and sends `RequestsRecorded` to the phone's current connection.
If the app had restarted and made a request by then, it took that for the acknowledgement of its new reports and never repeated them. The replica keeps only a phone's latest message, so they were lost. 0.3.0 numbers them in the same way.

**Fix.** Sequences start at the serial of the run's first request, which comes from the clock. The phone ignores a sequence that it has not reached, which covers a clock that was set back.
Enrolments and placement reports already take their numbers from the clock.

**Wrong guess.** The report's age seemed to put the request before the end of the previous match. The replica's own totals, which have no such filter, lacked it too.

**Cost.** 7 more bytes in each `ReportRequests` and `RequestsRecorded`.

**Tests.** `acknowledgement_for_the_previous_run_of_the_app_discards_no_report` (phone-core) failed without the fix. In alternating runs on a busier machine, the script then passed 48 of 48 times, and 47 of 48 without the fix, so that alone proves little. A tester saw no loss in 120 restarts. The system test is unchanged.
