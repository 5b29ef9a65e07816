# After a bus outage, a player waited three seconds for a segment's last pieces

State: fixed

**Found by** a model, when [fuller orders](../order-count.md) made `playback_starts_within_two_seconds_during_a_cell_outage` fail. The test had passed by its seeds:
with scenario seeds 1 to 10, the earlier planner's startup p99 in `cell-outage@22` was 0.7 to 3.5 s, and above 2 s in five of them.

**How it showed.** Two phones lacked about ten pieces of a segment that was due 0.8 s after their bus failed. They received all later segments from the origin first, and that one after 3.5 s.

**Cause.** Each dropped round lowers the estimate of the bus by 30%, and the bus counts as down only after about three seconds. Until then a few pieces fit any estimate, so they were left to the bus.
Each round also ordered them again with a margin, so they always counted as in flight, and no grant was due.

**Fix.** From the first dropped sample of a healthy bus until a sample is sent again, everything that a player needs within 1.6 s is playback work for the origin, including the pieces in flight.
The same ten seeds have 0.42 to 0.47 s. A first attempt only gave the playback schedule the lowest bus rate. It left five seeds above 2 s, because of the pieces in flight.

**Test.** `last_pieces_of_a_due_segment_do_not_wait_for_a_dead_bus` in xorcast-sim.

**Cost.** During a radio stall of more than 0.5 s, the origin sends some pieces that the bus would have delivered a second later. Those grants are preemptible.
