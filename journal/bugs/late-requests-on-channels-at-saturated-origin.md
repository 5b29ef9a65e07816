# Without a radio, requests on Wi-Fi channels can be late at a saturated origin

State: open. `saturated_origin_makes_no_request_late_on_a_channel` (xorcast-sim) is expected to fail.

The [fault check](../fault-check.md) found this without any fault of a server:

```sh
scripts/check-faults --seed 308 --scenario healthy --duration-s 150 --channels --no-radio --size-factor 6
```

The venue has 5 channels of 9 Mbit/s with 8 phones each, clips of 3.6 MB, and an origin cap of 15 Mbit/s, of which 13 were in use throughout. Of 273 covered requests, three plays and one request
were late, by 0.9 to 7.8 s. They were made within 12 s of each other. The two latest were on links of about 7 Mbit/s, and got almost nothing for their first 12 s. Two other seeds had no late request among 641.
The run shared its cores with builds, at a higher priority, and its timers had one stall.

In the simulator, low renditions of long clips at twice the cap make [18 of 150 seeds](../channels.md#rejected-it-trades-the-deadline) late, mostly by under 2 s.

**Cause.** Not proven. With the rejected precedence, seed 203 had a backlog of 10 s of the cap, but its rescue grants waited 11 s. The origin computes a channel's latest start from the granted pieces only, so it may start a full channel too late. It also serves by deadline, and so may start a transfer too late whose phone's link is slower than its channel.
