# Movers were late if only their old cell had completed copies

State: fixed

An independent model tester (core) found it. The sharers of each of 3 cells had watched two uncached clips. Six further fans requested them and
changed cell; two were late, and the last needed 25.5 s.

**Cause.** The scenario for moves used the source cell's shortfall, which its completed copies make 0.

**Failed attempt.** Booking all pieces that the caches lack lowered the served share of seed 4391 of
`unplaced_clips_that_saturate_the_origin_make_no_request_late` from 38.3% to 33.0%.

**Fix.** It also books `Demand::unplaced_count`, the pieces that the caches could not supply and that a sharer loss does not book,
like a shortfall: one copy for each flow, and the
expected further ones. The forecast that other cells request the clip discounts them. On real processes, the accepted movers now need at most 12.3 s.

**Cost.** That case accepts 3 of 6 requests, also if nobody moves. With 4 cells and seed 8801, `reference` serves 88.1% as before, and
`unforecast` 74.4% instead of 74.3%, which includes other changes of the planner.

**Limit.** The ledger does not name clips, so nothing checks that discount while the shortfall is 0. It is too large for a clip that is popular in one cell only.
With few completed copies, the reserve for a sharer loss covers one copy for each flow, and none for movers to further cells.

**Test.** `movers_need_the_origin_for_pieces_that_only_completed_copies_supply` (xorcast-admission). It covers the model, and not the planner's measurement.
