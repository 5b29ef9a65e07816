# A restarted planner never retook its cell from a replica without phones

State: fixed

**Finder.** An independent model tester (operator). 0.3.0 has the bug.

**Symptom.** With `replicas_per_phone = 2` and phones that could not reach replica 0, replica 1 planned the cell. After its restart, for example by `config set`, replica 0 held the cell without a phone. Accepted requests took up to 108 s, and all later ones were refused as `Unavailable`.

**Cause.** Replica 0 claimed the cell during the restart, and no phone heard that epoch. Phones send `PlannerUnresponsive` to every replica except the one that they take for their planner, and a replica that is not preferred claims only after such a report. A planner that has resigned after a pause or a partition is in the same state.

**Fix.** A `Request`, `Resume` or `Progress` at a replica that does not plan counts as a report, if the planner has fewer phones than that replica. The limits on reports apply. Against a planner without phones, one report suffices, as it does without a planner.

**Rejected without a trial.**
- A standby claims whenever it has phones and the planner has none. The first phone of an empty cell could then move it, and so could dead connections during an outage.
- Phones also report to their planner. That changes the protocol, and adds messages to an overloaded planner.
- Counting those messages whatever the planner's phone count. TCP delivers old ones to a former planner after a partition.

**Cost.** None measured. The cell stays on the unreachable replica until a phone has a request, which then waits for the takeover.

**Tests.** In xorcast-control, `request_to_a_restarted_planner_takes_the_cell_from_a_planner_without_phones` and `requests_to_a_restarted_planner_replace_only_a_planner_that_lacks_phones`.
