# A brief suspension postponed a request by up to 80 s

State: fixed

An independent model tester (record) found it. In a saturated cell, 2 to 4 of 100 requests whose phones were paused for 2 to 5 s
completed after 20.5 to 25.2 s. Earlier simulations had waits of 83 s. `check` excused any delay after a pause.

**Cause.** The planner tested a returning request like an intruder: it could not use the origin, even for work that had been booked for it,
unless it went behind every other request. The postponements were 2.5 to 80 s, whatever the suspension.

**Fix.** While a request is silent, its remaining work moves along with the time in the schedule. A later deadline never makes a schedule
infeasible, and new requests cannot take that capacity. On its return the planner tries the original deadline, and then up to the
suspension less `tolerated_stall_s`. The phone subtracts each postponement from the stalls that it reports, so the bound also holds over
several suspensions and planners. `check` now excuses only the duration of the pauses.

A silent request leaves the schedule after 6 s. Up to 30 s it still gets the bound (bugs/silent-requests-lose-capacity.md). After a longer
suspension it does only if the cell needs no more than the origin's cap without further faults. Otherwise it is postponed as before:
such requests can accumulate without limit, and would make those of running phones late.

**Failed attempts.** Reserving the capacity for 30 s lowered the served share of the workload `stuck-preemptible-grant` to 21%, below
its floor of 25%. Stale requests after a partition were wrongly suspected of that; it was the capacity of really paused phones.
Testing the cap for every suspension above 6 s failed the bound in 1 of 300 seeds and in `two-stalls-701251`, while no seed has shown harm from omitting it.

**Cost.** `Progress.stalled_ms` has the new meaning above; its encoding is unchanged.

**Tests.** `suspension_in_an_overloaded_venue_adds_at_most_its_duration` and `resumed_phones_make_no_other_request_late` (xorcast-sim) fail
with the new checker and the old planner. `own_pause_excuses_no_more_than_its_duration` covers the checker.
