# Behind a load balancer, phones kept their connections to dead replicas

State: fixed

A model tester cut the power of both replicas of a cell's phones, behind the configuration of `config nginx`. The cell refused every request for 979 s, although three
replicas served. After a power failure of all replicas, idle phones did not reconnect within 200 s, and so missed publications and takedowns.

**Cause.** Only TCP's user timeout and keepalive ended a connection, and nginx acknowledges both.

**Fix.** The phone [tests each connection with `Echo`](../connection-liveness.md). The tester's cell now refuses for 20 s, and the idle phones store the new clip after 38 s.

**Tests.** `liveness` in xorcast-phone-core, and `one_address::phone_finds_a_silent_replica_behind_nginx_and_returns_to_it`.
