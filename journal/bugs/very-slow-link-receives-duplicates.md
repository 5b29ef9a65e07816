# A very slow link is filled with duplicates, and its request is late

State: open, and rarer since the silence timeout doubles. No test shows the remainder, which needs real TCP on a shaped link, and appears in some runs only.

The [fault check](../fault-check.md) found this on links of 0.2 to 0.5 Mbit/s, also without any fault. With all sizes and rates multiplied by 6, it has not appeared.

```sh
scripts/check-faults --seed 220 --duration-s 240
scripts/check-faults --seed 300 --duration-s 200 --channels --no-radio
```

| Version | Venue | Late, of the covered requests | Worst |
| --- | --- | --- | --- |
| Before the doubling | With a radio, 9 runs on shared cores | 19 of 5,020 | 45 s |
| | With channels, 2 runs on shared cores | 15 of 489 | 97 s |
| With it | With a radio, 4 runs, 2 of them on private cores | 3 of 1,756 | 26 s |
| | With channels, 2 runs on private cores | 6 of 820 | 48 s |
| | Seed 508 with `--channels --no-radio`, on a later commit | 13 of 337 | 120 s |

The counts include the few late requests on faster links, which may follow from the wasted origin capacity. Those before the doubling also include 7 plays under an earlier rule, which was too strict after a jump.

**Cause.** A trace of the packets showed 1,166 kB from one origin and 743 kB from the other for a clip of 610 kB, without retransmissions. Presumably one TLS record takes longer than the 0.45 s after which a phone also asks the next origin. The second
transfer halves the rate of the first, and a cancellation cannot recall what an origin has written.

**First fix.** On a link that is measured below 1.2 Mbit/s, a response that follows a timeout doubles that timeout, up to 3.6 s, for two minutes (`slow_link_stops_failing_over_once_its_origin_has_answered_late`).

**Remainder.** A late request's link is still saturated with about three times its clip: 811 kB took 104 s at 26 kB/s. Nobody has traced those packets.
