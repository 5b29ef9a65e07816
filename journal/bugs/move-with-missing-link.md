# A move ended the majority while one link between replicas was down

State: fixed

Found by an independent model tester (operator tools). Replicas 1 and 2 reached each other only through replica 0. `status` showed no problem, and after `config move replica 0`
every request was refused.

**Cause.** A move or a restart asked only whether the other replicas were ready, and they were ready through the one that would stop.

**Fix.** Each of them must keep a majority without it. `status` and the dashboard name each missing link.

**Cost.** Moves and restarts wait for the link.

**Test.** crates/xorcast/tests/system/operations/moves.rs: `replica_through_which_the_others_have_their_majority_does_not_move`, which fails without
the fix. The tester's script passes with and without its trigger.
