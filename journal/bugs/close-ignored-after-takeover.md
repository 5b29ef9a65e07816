# A request that ended at a takeover stayed open

State: fixed

An independent model tester (operator) saw completed requests counted as open for over 20 s after rollouts and moves. That delays `phase placement`, and
each change that waits for the open requests.

**Cause.** A phone repeats its recent `Close` messages to a new planner, but resumes no finished request. The planner ignored a `Close` for a request that
it did not serve, so only the leader's expiry removed it.

**Fix.** A planner also commits the `Close` of a request that is open only in the replicated state.

**Cost.** None. A `Close` that no planner has committed after 2.5 s is not repeated, and still leaves its request to the expiry.

**Test.** `close_that_is_repeated_to_a_new_planner_ends_the_request` (xorcast-control), seen failing without the fix. The tester's run has not been repeated.
