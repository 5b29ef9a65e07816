# A delayed request for a rehearsal ended a later rehearsal

State: fixed

A model found it while it wrote the test of all routes. A `PUT /v1/rehearsal` that waited in a paused replica, and arrived after that of a later rehearsal, replaced the later one at that replica. Its phones were then missing from the counts. No stored data changed.

**Cause.** A rehearsal is not replicated, so it has no write revision. A replica recognized only the IDs that it had seen.

**Fix.** Beside its base revision, a request has a base time: the replica's monotonic clock at the connection's previous response, or when the listen backlog was last empty. It gets a 503 if a rehearsal has begun since. An empty write would have given each start a revision too, but every phone's listing would change with it.

**Cost.** Of two rehearsals that start at once, one can get that 503.

**Test.** `delayed_first_attempt_of_a_rehearsal_does_not_end_a_later_one`.
