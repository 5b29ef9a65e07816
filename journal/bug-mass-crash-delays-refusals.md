# Two full fault tests with mass crashes fail on four cores

State: open

A model developer ran `faults::full` at e88b6fb, each test on four cores. `leader_crash_with_mass_crash` and `total_crash` failed in three runs of three, the last on an otherwise idle machine.
Both had passed at 13a833d. Refusals took up to 5.8 s. `total_crash` also had 34 to 95 frames after opt-outs, all of which `check` attributes to a late replay or a host's stall.

**Cause.** Not traced. Both passed in one run on 16 cores each, so the four cores are probably saturated. One candidate for additional CPU time is the check of the data directory at each order (26a1afb).

**Left to try.** Bisecting from 13a833d, with the same cores.

**Test.** Those two tests, which CI does not run. None is marked as expected to fail.
