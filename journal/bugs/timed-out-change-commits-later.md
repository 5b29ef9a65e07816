# A change committed after its command had reported that nothing had changed

State: fixed

A model tester found it on real processes. `config set` waited for an open request at a replica that then paused. The command went on at another replica, and timed out. When the first resumed, it committed the change, and every server restarted with it.

**Cause.** The client forgot an attempt without an answer as soon as another replica refused the write. A refusal commits nothing, so nothing superseded that attempt.

**Fix.** After such an attempt, the client ends a refused write with a cancellation of its ID. The state machine then rejects every attempt. If one has been applied, the client gets its response instead. Below command level 2, or if the cancellation fails, a command that has waited says that the change can yet commit.

**Cost.** One more request and log entry for a write that is refused after a failover.

**Test.** `write_that_ends_at_its_timeout_is_cancelled_unless_it_has_been_applied`.
