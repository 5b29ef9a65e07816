# A held-up rollout called a running server "down"

State: fixed

An independent model tester (operator) cut the link between two replicas during a rollout. `status` said that it waited for a replica "which is down", and
advised to repair it, although the third replica was in contact with it.

**Cause.** `find_missing_replacement` took each server without a sample for a stopped one. Only the checks before a commit looked at the replicas' contacts.

**Fix.** It returns `Dependency::Answer` for such a server, whose remedy names the network.

**Cost.** None.

**Test.** `replica_that_only_the_observer_cannot_reach_is_not_called_down` (xorcast-net).
