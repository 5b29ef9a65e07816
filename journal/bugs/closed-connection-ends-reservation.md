# A suspended request whose connection closes can lose its capacity

State: open

A model developer reproduced this lead. With peering off, 11 requesters were suspended for 10 s, and their connections were reset. Another cell accepted 11 requests
just before they returned, and 5 of those were late, by up to 4.7 s.

**Cause.** A closed connection released every request that the planner had not yet found silent. That takes 6 s, and never happens while no phone of the cell is heard,
so a connection's timeout after 13 s had the same effect. `absorb_suspension` still took the requests back ahead of the others.

**Fixed.** A request that has been silent for 1 s when its connection closes keeps its reservation. One that was released returns only where it fits without a fault, or is postponed.
No other request was late on real processes: in one run with the reset after 2 s, and in two with it at once.

The requests of a phone that had reconnected during them lost their reservation at a takeover, if overestimated requests for cached clips reached the ledger's outage rate alone.
`limit_uncertain_requests` now also fits the nominal rate, up to the pieces that its missing part carries in a deadline. Killed apps can hold that much, in whole requests. This was tested only in process.

**Cost.** An app that is killed 1 to 6 s into a suspension holds capacity for 30 s, as it already did after 6 s, unless it [restarts](killed-background-app-keeps-reservation.md).

**Open.** If the connection closes in the first second and others take the capacity, the postponement can exceed the suspension. Those two runs waited up to 35 s instead of 30 s.
Such a phone looks like a killed app, and reserving for those [makes idle venues refuse](takeover-books-dead-requests.md). From reading only: neither a successor
nor another cell knows of a release, so a return there can still make others late.

**Open after a takeover.** An independent model tester (core) reset two phones' connections 3 s into a suspension of 14 s, and killed the planner 2 s later, with `tolerated_cell_outages = 0`.
The successor accepted 16 requests instead of 7, and two of other phones took up to 22.2 s. A standby gets no progress reports, so it takes every disconnection for a killed app.

**Failed attempt.** Treating departed phones' requests as uncertain kept the reservation. But the ledger still has the load of apps that are killed just before a takeover,
so an idle venue accepted 22 requests instead of 113, and three existing tests failed.

**Left to try.** Committing each release, so that every planner knows of it.

**Tests** in xorcast-control, seen failing without the fix: `reservation_outlasts_a_disconnection_early_in_a_suspension`, `reservation_outlasts_the_timeout_of_silent_connections`,
`takeover_keeps_the_reservation_of_a_phone_that_reconnected_during_its_requests` and `requests_that_return_without_a_reservation_leave_the_capacity_of_others`.
`suspension_that_starts_with_a_disconnection_postpones_by_at_most_its_duration` and `reservation_outlasts_a_disconnection_during_a_suspension_and_a_takeover` are expected to fail.
