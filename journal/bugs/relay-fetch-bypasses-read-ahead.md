# The origin sent wrong symbols to placement's relays, and its pacer panicked

State: fixed, and never released

**Cause.** A relay's fetch has the priority of a fill, so the pacer served it without waiting for its chunks that were being read ahead. Those chunks
then went out at later offsets, until the range left the fetch. The simulator's origin does not read ahead.

**Fix.** Only a transfer without pieces bypasses the read-ahead.

**Tests.** `counts_survive_restarts_and_become_the_next_forecast` and `phones_that_are_killed_during_placement_over_the_radio_store_what_the_simulator_does` failed.
