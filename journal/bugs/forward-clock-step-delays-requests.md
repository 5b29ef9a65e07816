# A forward step of the servers' clocks made the open requests late

State: fixed

An independent model tester (core) stepped all servers' clocks forward by an hour under load. 6 to 8 open requests ended after up to 24.6 s.

**Cause.** Their acceptances looked overdue or expired, so the planner postponed or renewed them. The phone added the step to its own deadline,
which also disabled its final fetch. [The fix for a backward step](clock-step-delays-requests.md) used `time_left` in one direction only.

**Fix.** The planner also signs the acceptance again if its deadline is earlier than `time_left` after the replica's start. A step restarts the replica.
The phone limits a postponement to the new deadline, which it converts with the planner's time in the last `Announce`.

**Not used.** Comparing with the current time. A `Resume` that a partition or a shortage of CPU has delayed would then lose its position in the schedule.

**Cost.** None in the protocol. A step that is shorter than the restart is not detected, and makes the deadlines that much earlier.

**Tests**, seen failing without the fix. `only_a_forward_step_moves_the_deadline_to_the_time_that_the_phone_has_left` (xorcast-control) and
`forward_step_of_the_servers_clocks_is_no_postponement` (xorcast-phone-core). The tester's script passes in 3 of 3 runs, with waits of up to 16.8 s.
