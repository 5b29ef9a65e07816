# Plain transmissions wait for XOR partners

## Problem

Below 4 s of backlog, a cell served its requests in order of due time, as fast as the bus allowed. A request then ended within about 4 s, met
almost no partner, and took plain transmissions. That refuses nobody, but it costs the senders' batteries, and it is why small cells and the end
of a burst had few coded requests.

## Design

On such a bus, a segment takes plain transmissions only while it lags behind its even pace, or while an obligation of the schedule names it. XORs
are not limited. Deadlines and playback times are obligations, so the argument of `schedule.rs` is unchanged.

A prototype let every clip with a cached fraction above 0.8% wait. That delays a lone request by 12 s for no gain. A segment now waits only if the
requests that are open for other clips lower its expected airtime (`estimate_price`) below 0.85, so an idle cell serves at once.

## Results

`xorcast simulate`, seed 1, one run each. Sharers' fills are complete in `mixed`. Figures are served share, coded share and seconds of airtime.

| | Without waiting | Limit 0.85 | Limit 0.97 |
| --- | --- | --- | --- |
| One reference cell, `--demand 0.4` | 100%, 17.3%, 89 | 100%, 58.0%, 72 | 100%, 58.0%, 72 |
| One `mixed` cell, `--demand 0.45` | 98.1%, 27.6%, 75 | 98.1%, 47.4%, 68 | 98.1%, 48.1%, 67 |
| 20 `mixed` cells | 82.0%, 59.5%, 1,619 | 82.1%, 61.2%, 1,575 | |
| 13 cells, 60% move to one | 59.1%, 29.4%, 942 | 59.2%, 36.2%, 854 | |

## Costs

The median completion time rises: from 3.7 to 11.7 s in the first row, and from 8.4 to 9.5 s in the third. Startup does not change, except in the mass
move, where more requests are open when their phones enter the full cell: 57.6% start within 1 s instead of 58.9%.

A waiting request also holds its reserves at the origin for longer. Two stored small venues, in which the outage reserve refuses most requests, fell from 35.9% to 33.8% and from 37.5%
to 34.2%. A cell now stops waiting for one deadline after a reserve has refused one of its requests. The table above predates that.

That left one of the two at 34.2% with its own seed. Cells therefore never wait in a venue whose origin could not stand in for a full bus: 37.9% and 40.0%.

The stored workload `crowd-overflow` fell from 93.7% to 85% in the same period, but not by waiting: it has no XOR, and serves the same share with waiting disabled.
The cause was the order of the airtime for a lossy receiver ([streaming.md](streaming.md#crowds)).

Waiting stays. The later completion moves no playback time and no deadline, and a fan who only watches has `play`. In return a lightly loaded cell has three times
the coded share and a fifth less airtime.
