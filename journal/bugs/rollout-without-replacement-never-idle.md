# In `placement`, a rollout without a replacement waited for an idle cluster, and refused nothing

State: fixed

An independent model tester (operator) raised `origin_mbit_s` with one origin stopped, while phones sent overlapping requests. The command timed out.

**Cause.** [The earlier fix](unsafe-change-starves.md) refused requests only before a commit that needs an idle cluster. A safe change commits at once, and its rollout merely waited.

**Fix.** While the leader waits to pause admission for a rollout, it commits `RefuseRequests` for the next 3 s at each poll.

**Cost.** Outside a match, requests are refused until the open ones have ended, as the manual says.

**Test.** `operations::safe_changes::rollout_without_a_replacement_refuses_new_requests` failed without the fix. The tester's script passes.
