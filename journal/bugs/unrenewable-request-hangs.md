# A request that no planner could renew stayed open for ever

State: fixed

A model's review of [the check of retired keys](retired-key-renews.md) found it in the code. A phone is offline with an accepted request while that
acceptance's key is retired, and a restore or the limit of 65,536 records drops the request's record. The planner then ignored each `Resume`, and the
origins rejected each fetch, without end.

**Cause.** A planner had no answer for an acceptance that it does not renew.

**Fix.** It sends `RenewalRejected`, and the phone fails the request, unless it has another acceptance by then. The request cannot continue: without the
record, its acceptance is indistinguishable from one forged with the retired key, which would avoid admission and takedowns.

**Cost.** A new message. The app must request the clip again, and can then get a later version.

**Tests.** `retired_key_renews_only_an_unfinished_request_for_its_own_file` (xorcast-control) requires a renewal or a rejection.
`request_fails_when_its_planner_rejects_the_renewal_of_its_current_acceptance` (xorcast-phone-core). It has not been run with real processes.
