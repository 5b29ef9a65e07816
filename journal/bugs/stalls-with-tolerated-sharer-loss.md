# Requests are late when stalls coincide with a sharer loss at its limit

State: open

A [stress sweep](../cost-of-fixes.md#stress-sweep) found `random-combinations` 14200999. Of 600 requests in one cell of 200 phones, 39 are late by up to 1.6 s; every one that was sampled is for the same clip.
It is no regression: with 40 other scenario seeds, 36 runs have late requests with 0.3.0, 32 with c35ab37 and 30 with edcd23a, mostly about 60 each.

**Circumstances.** The cell has no outage reserve, 50 Mbit/s of origin and a control round trip of 0.3 s. One replica is cut off from 4 to 11 s, the radio stalls for 1.5 s, and requesters pause.
By 11 s, opt-outs leave 46 sharers, one of them lying, where `tolerated_sharer_loss` counts on 46.2. That is the edge of the envelope, unlike in [the small cells](small-cell-sharer-loss.md).

**Cause.** Not traced, and no fix was tried. Nothing is late with `tolerated_cell_outages = 1`, which a deployed venue has by default, or with `tolerated_sharer_loss = 0.85`.

**Test.** `stalls_with_a_sharer_loss_at_its_limit_make_no_request_late` (xorcast-sim) is expected to fail.
