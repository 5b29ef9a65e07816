# Without a radio, many clips start late while the origin or a channel is nearly full

State: open. `low_renditions_start_within_a_second_at_a_saturated_origin` (xorcast-sim) is expected to fail.

99.4% of the preset's requests play, but only 78% start within 1 s, and the p99 is 12.5 s ([figures](../rendition-placement.md)).

## Causes

- **The origin.** The uncached low renditions need 11 Gbit/s of its 10. Once their backlog books about half of the cap, deadline grants leave less than the third that players need early.
  Issuing them without the headroom would, by calculation, postpone that only to 56%, and would spend the slack for faults. 12 Gbit/s removes this cause.
- **The channels.** With that origin, channels of 100 Mbit/s still give a p99 of 5.9 s at a mean load of 55%, and channels of 200 Mbit/s give 0.2 s. Roaming is not the cause. This was not traced.
  A guess: phones that share a channel measure slow links, so their grants become link-bound deadline grants, which precede a newer request's first segment.

**Rejected fix.** [Ranking first segments before earlier deadlines](../channels.md#startup) gave a p99 of 0.2 s in four of six seeds, but made more requests late.

**Probable fix.** A grant that has both its deadline and its playback time, so that the origin can return to deadline order at any moment.
