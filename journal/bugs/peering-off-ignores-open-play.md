# `peering off` returned while a play still used the radio

State: fixed

A model tester saw nine phones transmit for up to 33 s after the command.

**Cause.** A request's age came from its last deadline, so a play passed for a request that was accepted after the setting. Its read-ahead left the bus idle until the orders had expired.

**Fix.** The age comes from the first deadline. Each replica also reports whether one of its planners has a request with peering, which covers postponed ones. With peering off, a request that resumes after its record has expired gets only the origins. The wait for the last order allows for a pacer that is 500 ms late.

**Cost.** The command lasts until the longest play has its last segment, and 0.5 s more than before. A request that resumes without the radio can be postponed for longer.

**Test.** `age_of_a_play_counts_from_its_first_deadline`, `request_without_a_record_keeps_the_radio_only_while_its_planner_reports_it` and `radio_is_not_idle_while_a_late_pacer_can_send_the_last_frame`.
