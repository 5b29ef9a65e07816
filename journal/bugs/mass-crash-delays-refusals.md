# Two full fault tests with mass crashes fail on four cores

State: open

A model developer ran `faults::full` at e88b6fb, each test on four cores. `leader_crash_with_mass_crash` and `total_crash` failed in three runs of three, the last on an otherwise idle machine.
Both had passed at 13a833d. Refusals took up to 5.8 s. `total_crash` also had 34 to 95 frames after opt-outs, all of which `check` attributes to a late replay or a host's stall.

**Cause.** `total_crash` restarts 420 phones within 1 s, and each verifies its cache. That saturates four cores for about 3 s with 0.3.0, 13a833d and 3868e40 alike, so it is probably no regression, and 26a1afb was a wrong guess.
`xorcast run` passed all nine alternating runs of that workload on three or four cores. The slowest refusals took 2.9 to 3.0 s with 0.3.0, 2.3 to 2.9 s with 13a833d, and 2.5 to 2.9 s with 3868e40.

With the documented command, four at a time on 30 cores, all 27 tests pass at edcd23a.

**Left to try.** Unlike `xorcast run`, the tests do not raise the priority of the harness and the radios. The builds have not been compared without it.

**Test.** Those two tests, which CI does not run. None is marked as expected to fail.
