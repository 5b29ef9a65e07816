# An upload failed while all origins restarted together

**Found by** `directories_from_a_time_of_fast_clocks_displace_no_restore_without_origins`, which failed in one of two full runs. Its first steps, as a script, failed in 1 of 24 runs.

**Cause.** At a step of the replicas' clocks, all origins restart at once, and refuse connections for about 15 ms. An upload waited for a restarting origin only once another had stored a copy.

**Fix.** An upload without a copy is also repeated, within its first 0.5 s. A longer time would delay the errors of a stopped cluster and of a refused file, for each clip of a batch.

**Cost.** Those errors come up to 0.5 s later. An upload that the restart interrupts after that time still fails, with its cause.

**Test.** Only the test above, and only now and then.
