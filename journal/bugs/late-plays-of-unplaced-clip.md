# Two plays of an unplaced clip were late behind a small origin

State: fixed

`xorcast workload stress --preset random-unplaced --seed 910013 --count 1` had two late plays, in 1 of 200 seeds of four `random` presets.
One cell has an origin of 15 Mbit/s, and no sharer holds the clip, which had been republished. Segments were up to 8 s late.

**Cause.** Placement had granted the republished clip to many relays, whose fetches waited at the origin behind the plays' grants. The origin sends each
waiting fetch keepalives. Its egress was 58 pieces' worth per second, of which the plays got about 30, although admission had booked 47. Plays were
incidental: the limit on the open fetches of placement ([links.md](../links.md)) had fixed the same cause for requests, a few minutes after this report.

**How it was found.** The seed no longer failed, so the commit of the report was rebuilt. It failed with 22 of 24 radio seeds, and two plays alone took 9 s
longer than with later commits. Removing only that limit from the current code made the plays late again.

**Wrong guesses.** That the second play's first segment was never granted, that later segments filled the phone's window, that grants ahead of the pace
starved it, and that the read-ahead hid it. Its grants were open, and waited in deadline order. Comparing the granted pieces with origin.csv would have shown that at once.

**Test.** `waiting_fetches_of_placement_make_no_play_late` in `xorcast-sim/tests/late_requests.rs`. Its first seed fails without the limit.
