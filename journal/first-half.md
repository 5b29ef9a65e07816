# Using the first half

## Re-placing for the demand so far

Top-ups already used the learned demand, but only a change of the catalog caused one, and phones fetched older clips only below their rebuild minimum.

| Question | Options |
| --- | --- |
| When? | Each allocation costs every phone an exchange. **At 1,000 viewers, and whenever they have doubled**, so a match has at most about 12 |
| During a burst? | A publication waits for at most `forecast_burst_s`. **New demand waits until that long after a burst**, however long it lasts |
| How do phones learn what to replace? | A new field of the assignment was not needed. **A learned allocation raises each entry's minimum** to a share of its pieces, and the existing rules for minimums evict and fetch |
| Which clips? | A broadcast costs about the same airtime for a few pieces per phone as for many. **Those of which a phone has less than half** |

`--preset unforecast --cells 3 --warm-up-s 1800 --first-half-requests 0.75`, seed 1, one run each. The shares are those of the requests from time 0 on.

| | Served | Coded share | A storing phone receives | Origin egress for placement, per cell |
| --- | --- | --- | --- | --- |
| No re-placement | 87.1% | 71.6% | 357 MB | 19 GB |
| Below 75% of the new assignment | 86.8% | 72.5% | 648 MB | 25 GB |

That gain is within the noise. An emulation had gained 0.7 and 3.9 points, but it replaced every piece of every phone for free; here only sharers store, and
the first run's highlights already cause top-ups that fill free space. At a forecast error of 0.7 the allocation is on a plateau. The limit was therefore
lowered to 50%, which keeps the case that matters, a clip that the forecast has missed by far
(`first_half_demand_replaces_pieces_for_a_clip_that_the_forecast_has_missed`). The table was not measured again with it.

A first attempt had 1.5 requests per phone in 900 s. They kept the bus busy, and placement stops while a request is open, so nothing was placed.

## Not built

| Idea | Why |
| --- | --- |
| A faster warm-up | Two `mixed` cells finish after 400 s, with 10.8 GB from the origin per cell. The cap alone needs 330 s for that, so only less origin traffic can shorten it |
| Less origin traffic, by encoding on a phone | The origin sends the pieces of spread clips that no sharer holds. By arithmetic, a relay would have to receive and decode about 350 clips, or 52 GB, to save those 10.8 GB |
| Less origin traffic, by skipping those pieces | A record is a prefix, so a phone would skip the whole clip, and the tail would stay below the copies that a quiet cell needs. The cap is idle in the first half |
| Re-placing for the phones that are present | [An allocation per cell size](cell-allocations.md#rejected-an-allocation-per-cell-size) gained nothing even before the match, when every phone can follow it |
| Placement between the rounds of open requests | Requests on an idle bus end within about a second. It would matter only above about one request per second and cell |
