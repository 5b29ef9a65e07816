# What each delivery mechanism gains

## Method

`cargo bench -p xorcast-planner --bench search -- cells=16 KEY=VALUE` runs the real planner on 16 piece-level reference cells, with the same arrivals in every row. Differences below about 0.2 points are noise. Rows marked "simulated" are `xorcast simulate` on 8 cells, seed 1. No row had a late request.

## Mechanisms, each removed alone

| Setting | Served | Coded | Gain |
| --- | --- | --- | --- |
| Default | 85.97% | 78.4% | |
| No airtime pricing (`reserved_share=0`) | 79.13% | 67.4% | 6.8 |
| Deadline order instead of pacing (`is_paced=false`) | 80.42% | 72.1% | 5.6 |
| No spare grants (`uses_spare_origin=false`) | 80.43% | 75.6% | 5.5 |
| Pairs only (`max_group_size=2`) | 80.70% | 60.1% | 5.3 |
| Finished requesters do not send (`offers_completed_clips=false`) | 85.95% | 78.4% | 0.0 |
| 1,117 pieces (`piece_bytes=2688`) | 85.71% | 77.3% | 0.3 |
| 4,465 pieces (`piece_bytes=672`) | 85.94% | 79.1% | 0.0 |

- **Pacing** is the idea that the starting design lacked. Two requesters can exchange only what they have cached of each other's clip, once. A request that stays 18 s meets those present at its arrival and all who arrive later. Its price is the wait: 18 s under load, so a lightly loaded cell does not pace.
- **Finished requesters** gain nothing here. They stay because they make an unplaced clip cost one copy per cell.
- **More pieces** were expected to gain a point. At this scale they need smaller frames, whose headers cost what they gain. The 1,117-piece row has one header per piece where the product would have two, so it flatters that option.

## Weights: a plateau

| Change | Points |
| --- | --- |
| Urgency exponent 0.25, 0.5 or 2 instead of 1 | +0.2, +0.2, -0.3 |
| Price exponent 0.2 or 0.6 instead of 0.4 | -0.8, +0.1 |
| Multicast gain 0.3 or 1.5 instead of 0.7 | +0.3, -0.2 |
| Front-loaded or back-loaded pace | -0.5, -0.2 |
| Prices learned by an integral controller, two gains | 0.0, -0.2 |
| Reserved share 0.15 or 0.45 instead of 0.3 | -1.6, -0.3 |
| Piece bitmaps in reports, so that a lost piece can join an XOR again | +0.2 (kept, once a second) |

The learned prices were a wrong guess: they should approach the linear program's dual prices, but the fixed formula is as good. That code was a five-line experiment and was dropped.

Discounting plain multicast, simulated:

| Factor | Reference: served, coded | Realistic mix: served, coded |
| --- | --- | --- |
| 1.2 | 87.5%, 75.3% | |
| 1 | 87.9%, 79.3% | 73.6%, 51.4% |
| 0.8 | 88.0%, 80.5% | 73.2%, 56.1% |
| 0.6 | 88.1%, 80.9% | 73.0%, 58.5% |

0.75 was chosen. It is about neutral for the served share, and raises the coded share.

## Not built

- **Overheard pieces within the quota.** An overheard piece has just been delivered, so it helps only a later requester of that clip, and it displaces a piece that the optimizer chose for the same purpose. Idle phones would also have to listen. Not measured.
- **The Yu/Maddah-Ali/Avestimehr rule** drops XORs that are linear combinations of others when demands repeat. Under an MDS code no transmission is redundant in that way. Its effect here comes from requesters of one clip sharing a term, which the groups include. Not measured alone.
- **A smaller time reserve.** A whole second more (`--set deadline_s=21`, simulated) gains 0.2 points, so a faster takeover is not worth any slack.
