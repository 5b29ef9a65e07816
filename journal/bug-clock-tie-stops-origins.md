# One replica's wrong clock can stop both origins

State: open

This was a lead of an independent model tester, which a model developer reproduced. All replicas crashed, and two restarted, replica 0 with a clock 20 years ahead. Both origins took its time, and exited because their token had expired. With 1 hour, they recovered when the third replica started.

**Cause.** Of two unconfirmed clocks, that of the lower index counts as right.

**Options.** No fix was built. If only the origins ignored it, they would misread that replica's deadlines. Replicas would have to count the origins' clocks too.

**Test.** `origin_keeps_a_clock_that_agrees_with_one_of_two_replicas` (server_command.rs) is expected to fail.
