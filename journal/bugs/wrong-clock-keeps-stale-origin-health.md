# Origin health is stale with one replica down and one wrong clock

State: fixed

A model developer found it on real processes, and another reproduced it in 6 of 6 runs, with offsets from -1 hour to 20 years. With one replica down and another's clock wrong, the origin without the cap lease was reported as down.

**Cause.** No report was discarded: the origin sent none. Without the lease, it reported only while a majority served it the policy, which stood for the majority that could give it the lease. A replica with a wrong clock serves no policy, but still votes.
With a clock beyond the expiry of the origins' token, it did not vote either.

**Fix.** An origin with neither the lease nor the policy asks each replica for `/v1/replica-status`, which like a vote needs a valid token and no readiness. It reports while a majority answers.
A replica that knows its clock to be ahead checks the expiry of tokens against the reference clock.

**Rejected.** Counting a 503 as an answer would also count a replica that refuses the token, so an origin that cannot get the lease would count as running.

**Cost.** In that state, five status requests a second from each such origin to each replica. A replica with a wrong clock does not cache verified tokens.

**Test.** The system test `standby_origin_counts_as_running_with_one_replica_down_and_one_wrong_clock` failed without the fix.
