# A `Close` that a partition lost was never repeated

State: fixed

A model tester's run with partitions of phones, and without kills, ended with 13 open records. A long play's record blocks `phase placement`.

**Cause.** After a reconnection or a takeover, the phone repeated only a `Close` of the last 2.5 s, and after a move none that it had sent. It took the age for evidence of delivery.

**Fix.** The phone forgets a `Close` only when it has repeated it, or when the planner has replied over 2.5 s after it. An acknowledgement would have needed a new message, which 0.5.0's planners do not send.

**Tests.** `close_is_repeated_after_a_partition_of_any_length_unless_the_planner_has_replied_long_after_it` and the seeded `termination` test in xorcast-phone-core. It was not reproduced on real processes.

**Cost.** A phone sends the `Close` of its last requests once more, at its next reconnection, takeover or move.
