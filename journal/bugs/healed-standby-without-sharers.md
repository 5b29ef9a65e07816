# After a partition, a standby lacked exactly the sharers' connections

State: fixed

An independent model tester (core) partitioned a planner for 20 s, and killed its successor 10 s after the heal. The first replica took the
cell with 2 to 4 of its 32 sharers, and 22 to 34 of 48 requests were late.

**Cause.** The partitioned planner's lease requests timed out, which closed the sharers' connections without a packet. An idle phone notices that
after 60 s. The earlier guard counts phones and not sharers, and two replicas per phone leave no other standby.

**Fix.** When a replica returns after 6 s or more, the planners send `CheckConnection`, as after a restart. They repeat it 6 s later, because
TCP's backoff can close a connection after the heal.

**Cost.** Two messages per phone after such an outage. A partition between a replica and the phones alone needed [another fix](standby-cut-from-phones.md).

**Test.** `phones_check_their_connections_twice_after_a_partition_that_can_have_closed_them` (xorcast-control). The tester's script passes in both variants.
