# Without a radio, many clips start late while the origin or a channel is nearly full

State: open for plays, for short clips, and at an origin that must refuse. `low_renditions_start_within_a_second_at_a_saturated_origin` and `plays_start_within_a_second_at_a_saturated_origin` (xorcast-sim) are expected to fail.

A request's first segments now [precede earlier deadlines](../channels.md#startup), so 98% of the preset's requests start within 1 s. The p99 is still 5 to 9 s in seeds that refuse over 1%.

**Cause.** A segment without precedence waits for all earlier clips. It has none while the origin or its channel is full, in a play, and in a clip below about 45 s, because those made other requests late.

**Probable fix.** A grant that has both its deadline and its playback time, so that the origin can return to deadline order at any moment.
