# A simulated phone that crashes during a pause runs no timer after its restart

State: fixed

**Found by** a model tester, as a request that stayed unfinished in the simulator.

**Cause.** A timer that expired during the pause left the cell's heap, but the phone kept its time as scheduled. A resumption cleared that, and a crash did not, so the restarted process never scheduled a later timer.

**Fix.** The phone forgets the time when the entry leaves the heap. The product is not affected.

**Test.** `phone_that_has_crashed_during_a_pause_runs_its_timers_after_its_restart` (xorcast-sim), which fails without the fix.
