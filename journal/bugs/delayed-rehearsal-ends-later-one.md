# A delayed request for a rehearsal ends a later rehearsal

State: open

A model found it while it wrote the test of all routes. A `PUT /v1/rehearsal` that waits in a paused replica, and arrives after that of a later rehearsal, replaces the later one at that replica. Its phones are then missing from the counts. No stored data changes.

**Cause.** A rehearsal is not replicated, so it has no write revision. A replica recognizes only the IDs that it has seen.

**Not fixed.** An empty write would give each start a revision, but every phone's listing would change with it. A second counter for each connection would do without that.

**Test.** `delayed_first_attempt_of_a_rehearsal_does_not_end_a_later_one` is expected to fail.
