# An origin that was cut from the replicas kept the lease with its old cap and keys

State: fixed

An independent model tester (operator) cut origin 0 from the replicas only. After `origin_mbit_s` rose from 8 to 40, 20 of 59 accepted requests were late.
After it fell to 8, that origin sent 25 Mbit/s. After `keys retire`, it served a clip to a retired token.

**Cause.** Since [an earlier fix](silent-origin-holds-rollout.md), a rollout skips an origin that reaches no replica. But the other origin's vote was enough
for the lease, and only replicas told an origin of a revision.

**Fix.** An origin that reaches no ready replica takes a later revision from another origin, and the command waits up to 10 s for that. Planners do not wait, so an origin
also refuses its vote to one with an earlier revision and another cap, which then needs the replicas' votes.

**Rejected.** Refusing every earlier revision would make the lease depend on the replicas during any rollout. If the later cap overrode the bids, it would strand the phones that reach only the other origin.

**Cost.** Origins sample each other once a second. While their caps differ, one with the earlier cap to which phones have returned gets the lease only from the replicas; without their majority, neither origin has it.

**Limit.** An origin that reaches no server has no lease, but accepts its old keys. The command says so if it reaches that origin. Revocations are not relayed.

**Tests.** `origin_that_reaches_no_replica_loses_the_lease_to_one_with_a_later_cap` and `phones_move_the_lease_to_an_origin_with_an_earlier_cap_only_through_the_replicas`
(xorcast-origin-core), and `operations::moves::origin_that_reaches_no_replica_takes_a_change_from_the_other_origin`. The tester's scripts pass with and without their triggers.
The earlier fix's test now cuts its origin from the other origin too, because the relayed addresses ended its simulated partition.
