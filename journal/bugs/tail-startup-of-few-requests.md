# A clip's startup p99 was 0.04 s although a fan had waited 0.8 s

State: fixed

An independent model tester saw it once in a browser. The first guesses were the fan page's retry, whose second request starts from the cache, and the browser's own delay.

**Cause.** A quantile had the index `q * (count - 1)`, rounded down. So the 99th percentile of two requests was the faster one, and never the slowest of any number.
With 0.4.0 on real processes, a request that started after 0.71 s and its repetition from the cache gave a p99 of 0.046 s. It is now 0.72 s.

**Fix.** The dashboard and the reports use the nearest rank: the first value that covers the share. A median is unchanged, and a p99 is at most one request later.

**Test.** `tail_of_two_durations_is_the_longer_one` in xorcast-proto.
