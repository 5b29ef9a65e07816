# After a restart with a clock that was corrected by hours, running phones were refused

State: fixed

An independent model tester (core) restarted the servers with their clocks 2 h earlier. The running phones got `Unavailable` for every
request, while `status` showed no problem.

**Cause.** Epochs count the replicas' milliseconds. The phones kept their higher epoch, and the replicas discarded it as invented, because
it was over an hour ahead. If the step happened under running replicas, they kept the high counter, and then discarded every report
about their own epochs, so phones could not replace an unresponsive planner.

**Fix.** An announcement carries the replica's time, so the phone applies the replicas' test: it drops an epoch that is implausible at
that time for one that is plausible. A replica accepts reports about any epoch up to the highest that it knows. It costs nothing.

**Tests.** `epoch_of_a_clock_that_was_far_ahead_yields_to_the_corrected_one` in xorcast-phone-core, and
`reports_about_a_known_epoch_count_although_it_is_ahead_of_the_clock` in xorcast-control. Both failed before the fix.
