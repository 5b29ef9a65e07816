# Claims on the outage reserve

## Problem

With 100 cells of 40 phones at 400 Mbit/s, the default served 7%, and `origin` 33%. With 1,000 such cells at 100 Mbit/s it served 21%.
Almost no request was accepted for a bus after the first seconds.

## Cause

With K tolerated outages, a request that raises its cell's peak must fit K times that peak, because the commit tests no peaks. A request for
the origin had to fit only its own rate beside the current reserve. In a small cell, one request is the whole peak: 86 Mbit/s, so 430 of the 800 Mbit/s
that 100 cells may book. Whenever peaks fell, requests for the origin took the freed rate in units of 86, and 430 were never free again.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| Test the exact sum of the K highest peaks at the commit | Both kinds then compete for equal units, but a request holds the origin for 14 s and a bus for 3 s, so the origin's still win. One cell could also take the whole reserve |
| Every request must leave K times its own rate | Wastes half of the origin where no bus is of use, and phones without a radio still starve the buses |
| Remember the accepted peaks | A venue that starts collapsed stays collapsed |
| Remember the peaks that requests have asked for | Chosen |

A cell's arrival report, which is committed once a second anyway, carries its highest *claim*, refused requests included. Origin work must leave K times the K-th highest claim of
the last 15 s. That is the break-even point: K requests in the time for which each would have occupied the origin. A claim ends at the bus's plain goodput, so that a crowd for one clip
does not block its own relays. A low rendition leaves a quarter of the claimed reserve.

## Results

Served %, seed 8801, 0.25 Mbit/s of origin per phone.

| Venue | Without claims | Limit of 0.4 of the cap | 0.6 (chosen) | 0.7 |
| --- | --- | --- | --- | --- |
| 100 x 40, 400 Mbit/s | 7.2 | 56.6 | 63.3 | 63.3 |
| 100 x 40, 200 Mbit/s | 47 | | 57.0 | |
| 100 x 40, 100 Mbit/s | 49.0 | | 49.8 | |
| 1,000 x 40, 100 Mbit/s | 21 | | 47.5 | |
| 40 x 100, 400 Mbit/s | 76.3 | | 78.2 | |
| 20 x 1,000, 1,600 Mbit/s | 86.3 | | 86.3 | |

`scripts/sweep-venues` with seed 9101 gave these served percentages as `coded` / `multicast`. `origin` serves 33, and 37 with 10 cells. The 1,000 cells ran only `coded`.

| Cells x phones | 24 Mbit/s | 54 | 100 | 200 | 400 | 1,600 |
| --- | --- | --- | --- | --- | --- | --- |
| 10 x 40 | **30 / 30** | **33 / 33** | 45 / 45 | 63 / 63 | 65 / 65 | 65 / 65 |
| 100 x 40 | 33 / 33 | 38 / 39 | 51.1 / 51 | 57 / 57 | 61.6 / 62 | 65 / 65 |
| 1,000 x 40 | | | **48.6** | | 60.4 | |
| 40 x 100 | 33 / 33 | 38 / 38 | 46 / 46 | 61 / 59 | 79 / 78 | 84 / 84 |
| 20 x 200 | 34 / 34 | 37 / 37 | 42 / 42 | 51 / 51 | 72 / 66 | 100 / 100 |
| 16 x 250 | 34 / 34 | 36 / 36 | 40 / 40 | 50 / 49 | 68 / 63 | 100 / 100 |
| 4 x 1,000 | 33 / 33 | | 35 / 36 | | 49 / 44 | |

The script fails on the bold figures. The origin of 10 x 40 carries one original at a time, and a radio brings the reserve for moves, which then refuses it: `tolerated_moving_share = 0`
gives 35 instead of 30. With 20 such cells the gap is 1.3 points over three seeds. 1,000 cells at 100 Mbit/s serve 2.5 points less than 100, whose sampling error is 1.3; that was not traced.

## What failed

- In a stored workload of 4 cells with one outage, claims served 50 of 145 requests instead of 53. Ignoring claims that exceed the cap did not change that.
  With K = 1 the two kinds of request are on equal terms, and few cells share the reserve, so claims now need ten cells per outage.
- Applying the limit to the origin work before the request, so that one request may exceed it, did not help there either. In 4 cells of 250 phones, two of them
  without a radio, it served 28% instead of 46%: that one request blocked the buses.
- Without a tolerated outage, the reserve for phones that move to a cell without a radio collapsed in the same way (31%, and 36% with no radio at all). It uses claims too.

## Costs that grow with the cells

Copying and scanning the ledger took about 14% of a simulation of 1,000 cells, mostly for idle cells, which each measured the venue twice a second. An idle cell now
does so once in 8 ms times the cell count, so the idle venue's cost is linear. An admission, and a busy cell's measurement, read the ledger once without copying it, instead of about 20 times.
They remain linear in the cells. An index would remove that, but loads expire by each reader's clock, and the worst destination of movers is no sum or maximum of one value.

A heartbeat listed every planned cell, and exceeded a datagram from about 150 cells per replica. It now has the summaries that its receiver has not acknowledged.
