# A large upload on a slow link could never finish

State: fixed

A model tester found it by reading. An upload had a fixed timeout of an hour, and starts again after it. Four files go to two origins at once, so clips of 2.2 GB needed an uplink of 39 Mbit/s.

**Fix.** The timeout grows by the time that the file takes at 10 kB/s. Probes still find a dead origin within seconds, and the origin ends a body that stalls for 30 s.

**Test.** `eight_concurrent_uploads_of_the_largest_clip_fit_an_uplink_of_1_mbit_s` checks only the arithmetic. No upload of over an hour has been run.

**Cost.** If a network loses only the response, the command waits longer.
