# A very slow link was filled with duplicates, and its request was late

State: fixed. A first request on such a link can still be late, because it is [accepted before the link is measured](unmeasured-link-without-radio.md).

The [fault check](../fault-check.md) found this on links of 0.2 to 0.5 Mbit/s, also without any fault. A phone received about three times its clip, and was up to 120 s late. It needs real TCP, so the simulator never showed it.

```sh
scripts/check-faults --seed 508 --scenario healthy --duration-s 70 --channels --no-radio
```

**Causes**, from a trace of each phone's fetches, responses and measurements.

| Cause | Fix |
| --- | --- |
| A response in one packet, and those that TCP released together after a retransmission, took no time. A link of 28 kB/s was often measured as 2.9 MB/s, so its windows, timeouts and admissions were a fast link's, and each takeover cancelled seconds of data in transit | Samples below 5 ms count only without two longer ones among the last 32 |
| The losses that silenced an origin also silenced the planner. The phone reported it, which caused takeovers, and fetched other pieces by itself | While it has fetches, it waits as much longer for the planner as for an origin |
| The final fetch ordered the whole remainder, 6 s of one link, and a postponement then cancelled it | It keeps about a second of the link on order |

The command above, one run each on four private cores. Discarded bytes are those of cancelled fetches on links below 0.6 Mbit/s.

| Code | Discarded | Late, of about 175 | Worst | Reports of a silent planner |
| --- | --- | --- | --- | --- |
| Before | 43% | 4 | 56 s | 1,242 |
| The first two fixes, which were not run apart | 11% | 6 | 14 s | 464 |
| All three | 6% | 2 | 1.6 s | 190 |

Of the six in the second row, four were accepted without a measurement, and two plays with one that was 47% too high. With a radio, seed 220 then had no late request in 216.

**Estimators**, replayed on the 1,130 samples of the first run's links below 0.55 Mbit/s. A rate that is too low often reflects real losses.

| Estimator | Over 1.5 times the link's rate | Below two thirds |
| --- | --- | --- |
| Median of the last 5 samples | 38% | 19% |
| The same, weighted by duration | 13% | 33% |
| Weighted, of the last 32 without the slowest | 4% | 24% |
| Median of the last 5 timed samples (kept) | 6% | 30% |

The kept one equals the earlier one wherever every sample is timed, and one stall does not lower it.

**An earlier, partial fix.** On a link that is measured below 1.2 Mbit/s, a response that follows a timeout doubles that timeout, up to 3.6 s. The wrong measurement often disabled it.

**Tests** in xorcast-phone-core: `responses_that_arrive_at_once_raise_the_rate_only_without_recent_timed_samples`, `congested_slow_link_waits_longer_for_its_planner` and `final_fetch_orders_about_a_second_of_the_link_at_a_time`.
