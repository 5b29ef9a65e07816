# Measuring a link before the acceptance

State: built and measured, but not merged. The patch is [link-probe.patch](link-probe.patch).

**Problem.** Without a bus, admission takes [an unmeasured link](bugs/unmeasured-link-without-radio.md) as sufficient. On Wi-Fi with unequal links, 84 of 1,500 requests are late without any fault, by up to 660 s. A model tester showed the same on real processes, for a phone that cannot reach its new cell's radio.

**Design.** The planner admits the request as before, and sends a grant for the clip's first 3 pieces while the admission commits. It activates the request when it has both the commit and the phone's rate, and the activation tests it again. So a slow link gets the low rendition or a refusal by the usual path, and a request that is refused anyway costs no probe.
The grant is a prefetch at a rescue's priority, so the phone keeps the pieces, and finishes the probe after a refusal. A phone announces this in an optional field of its status; one of 0.5.0 is decided as before.

| Rejected without a measurement | Reason |
| --- | --- |
| The phone prefetches before it sends its request | A saturated origin serves no prefetch, and the phone does not know that peering is off or its bus is down |
| Probing before the admission | It adds the commit's time, and probes the requests that are refused |
| Admitting twice | The price would count each arrival twice |

**Measurements** in the simulator, before and after, with one run each. The stress rows have 50 seeds from 81000000.

| Workload | Failed seeds | Late, not excused | Played | Started within 1 s |
| --- | --- | --- | --- | --- |
| `wifi --cells 4 --link-mbit-s 40 --link-rtt-ms 60 --channel-size 100 --channel-mbit-s 30 --cellular-share 0.2 --seed 51001` | | 84, 0 | 86.0, 83.8% | 68.1, 70.8% |
| `wifi --cells 4 --seed 51001` | | 0, 0 | 99.1, 98.7% | 74.3, 72.7% |
| `crowd --cells 4 --first-half-s 90 --low-rendition-ratio 0.125 --seed 74000000` | | 0, 0 | 99.7, 99.7% | 94.2, 94.2% |
| `random-channel-links` | 31, 10 | 187, 70 | 40.5, 40.5% | 18.2, 18.4% |
| `random-channels` | 9, 7 | 120, 59 | 41.9, 42.1% | 22.0, 21.5% |
| `random-links` | 3, 3 | 8, 8 | 44.3, 44.2% | 11.3, 11.2% |
| The saturated origin of [channels.md](channels.md), 150 seeds from 46000 | 18, 24 | 47, 60 | 60.9, 60.4% | 32.0, 31.9% |

`crowd` serves 63.0% in both. On real processes, the tester's three phones on unmeasured links of 3 Mbit/s get the low rendition in 5.6 s, instead of the original in 44 s.

**Why it is not merged.**

1. `backlog_of_a_saturated_origin_is_served_in_time` (seed 203, 3 requests up to 0.24 s late) and `random_schedules_on_channels_keep_the_promises` (seed 138, one play) fail. Both come from families in which a seed in six to eight fails anyway, but the last row suggests that probes, which nobody books, also take time from rescues. The order of a saturated origin has to be fixed first, or the probes booked.
2. Three of the 32 system tests of the phone that were run fail. They stall the only origin to hold a download open, and then wait for an acceptance, which now needs a probe. They must measure the link first. The other system tests were not run.
3. `link_limits_the_rate_and_delays_the_decision` expects a decision in one round trip. A probe needs six on a new connection, so **a first request with a round trip above about 0.4 s is refused**, and only its retry is served. The simulator's fans do not retry. Connecting to an origin at the request would save up to two round trips.
4. `slowed_link_limits_the_rest_of_a_request_and_excuses_it_only_if_it_cannot_carry_that` takes 110 s for what its link carries in about 70 s. That was not traced.

Three expected failures no longer fail with the patch: `random-links` 17001011 with 16 scenario seeds, and `random-channels` 2 and 5, which may be chance.

**Not covered.** A request that the bus reaches is not probed, although its shortfall or overflow can count on its link. Neither is a request of at most 3 pieces. An [idle bus](bugs/idle-cell-misses-its-outage.md) could be sampled at the same point, between the commit and the activation.
