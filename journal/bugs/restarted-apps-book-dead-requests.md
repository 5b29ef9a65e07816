# After a takeover, the earlier requests of restarted apps made an idle venue refuse for 30 s

State: fixed

An independent model tester (takeovers) found this gap in [the fix for killed apps](takeover-books-dead-requests.md). Six apps were killed with an open request,
started again, and suspended. After their planner's crash, 31 of 31 requests were refused, in both cells.

**Cause.** The new session made the replicas forget that the phone had left, so the new planner reserved capacity for its dead request without a bound.

**Fix.** A replica remembers the requesters that have returned. The ledger's load bounds their reservations, like those of phones without a session.

**Cost.** The limits of that bound now also apply to a request that has resumed after a reconnection.

**Tests.** `new_planner_reserves_nothing_for_the_earlier_requests_of_restarted_apps` in xorcast-control accepted 0 of 113 requests without the fix.
`new_planner_reserves_for_requests_that_reconnected_phones_have_resumed` is its control.
