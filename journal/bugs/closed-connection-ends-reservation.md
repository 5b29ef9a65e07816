# A suspended request whose connection closes can lose its capacity

State: fixed

A model developer reproduced this lead. With peering off, 11 requesters were suspended for 10 s, and their connections were reset. Another cell accepted 11 requests
just before they returned, and 5 of those were late, by up to 4.7 s. An independent model tester (core) found the same after a takeover: two requests of other phones took up to 22.2 s.

**Causes.** A closed connection released every request that the planner had not yet found silent, which takes 6 s. No successor or other cell knew of a release or a reservation,
and a standby took every disconnection for a killed app.

**Fix.** A request that has been silent for 1 s when its connection closes keeps its reservation, as does one whose app has called `set_suspended`.
Planners [commit reservations and releases](../committed-reservations.md). A released request returns only where it fits without a fault, or is postponed.

**Cost.** An app that is killed during a suspension holds capacity for 30 s, unless it [restarts](killed-background-app-keeps-reservation.md).

**Limit.** If the connection closes in the first second of an unannounced suspension and others take the capacity, the postponement can exceed the suspension: two real runs waited up to 35 s instead of 30 s.
Such a phone looks like a killed app, and reserving for those [makes idle venues refuse](takeover-books-dead-requests.md).

**Failed attempt.** Estimating departed phones' requests from the ledger kept the reservation, but an idle venue then accepted 22 requests instead of 113.

**Tests** in xorcast-control: `reservation_outlasts_a_disconnection_during_a_suspension_and_a_takeover`, `announced_suspension_that_starts_with_a_disconnection_postpones_by_at_most_its_duration` and
`released_requests_that_return_to_a_successor_or_another_cell_leave_the_capacity_of_others`. `suspension_that_starts_with_a_disconnection_postpones_by_at_most_its_duration` shows the limit, and is expected to fail.
