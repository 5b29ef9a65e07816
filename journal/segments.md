# Segments and playback times

## Problem

A clip was one codeword, and pacing kept it incomplete for 18 s. Playback must start within 0.5 s, and XORs need requests that
stay open for long. Figures are simulated unless they say "mock", which is `cargo bench -p xorcast-planner --bench search`.

## The code

| Option | Why, or why not |
| --- | --- |
| Each segment is a clip of its own | Five placement records, grants and XOR groups per request, and five times the search |
| One codeword, with the first source pieces sent first | Cached recovery pieces would not help the start, and could not be side information for it |
| **One codeword per segment, with interleaved piece indexes** | Placement, frames and grants stay as they were. A phone's subset of the indexes gives it its share of every segment |

The planner searches groups per request, with a mask of segments for each member, so the search did not grow.

| Segments (8 reference cells, or mock) | Served |
| --- | --- |
| One | 90.4%; mock 87.0% |
| Four, before the changes in [pricing.md](pricing.md) | mock 83.5 to 83.9% |
| **Five, ending at 1.1, 3.2, 8 and 18.2 s** | 0.4 points above four, and 2 to 7 points on mixes of unequal clips |

## Playback times are targets

Only the deadline is in the admission invariant. The guard meets playback times within it.

| Attempt | Result |
| --- | --- |
| Playback grants at the priority of a rescue | 12 of 40 stress seeds late. They are spare grants |
| Admission refuses what would miss a playback time | The `random` preset fell from 80% to 65% served. Such a request is accepted without playback times instead |
| Every request must keep an even pace | Startup p99 of 13 to 15 s. Only requests without playback times, or without a free origin, must |
| Deadlines before playback as soon as the bus has no slack | Playback starved below the threshold of a rescue. It may take 0.5 s while the origin is free |
| A limit on the *outstanding* early rescue pieces | It did not limit their rate. It is a credit per second |
| First segments always pass other rescue grants | The first segment of a 4 s clip is 30% of it: 3 late without any fault. They use the credit, whose last half is theirs |
| Early windows without a limit | The first requester of an unplaced clip fetched all of it for itself. One small venue served 45% instead of 96%. The credit limits the window |

## Cells that are too slow to stream

With 20 Mbit/s clips of 4 s on a 30 to 35 Mbit/s bus, playback times lost XORs and were missed anyway (p50 of 6 to 10 s). Served
share of five small venues, one seed each:

| Rule | Served, % |
| --- | --- |
| Version 0.1.0 | 90, 95, 97, 87, 92 |
| A request loses its playback times at a plain delay of 7 s | 63, 45, 82, 82, 76 |
| Limited windows; the tolerance grows with the clip's last playback time | 68, 84, 84, 73, 85 |
| The tolerance also falls with the share of such requests in the cell | 74, 92, 98, 87, 92; but p50 rose from 0.5 to 2.8 s in a venue that served all |
| The same, only as far as the bus is full; found XORs count in all of their segments | 87, 95, 97, 91, 93; but p99 was 17 s in the reference venue with `--zipf 0` |
| **The same, only on a slow bus, and with the margin for failed relays** | 81, 81, 91, 92, 92 |

## Senders per round

Segments raised the orders of a real cell from 44,000 to 49,000, and each wakes a phone. Mock, 4 cells, on a loaded machine:

| Change | Transmissions per order | Served | Planner time per transmission |
| --- | --- | --- | --- |
| None | 1.86 | 87.2% | 12.4 µs |
| Orders of up to 64 transmissions; batches of 32; trying all current senders first | 1.82 to 1.88 | 87.2% | 12 to 13 µs |
| **An XOR from a further sender counts 0.99 times** | 2.48 | 87.2% | 15.5 µs |
| 0.97; 0.9 | 2.74; 3.44 | 87.0%; 86.9% | 18; 23 µs |

The same mechanism handles a radio's turnaround. With 60 µs the mock served 79.3% without it and 81.7% with it, against 84.4%.

## Left

A cell outage moves all of a cell's requests to the origin at once. In venues of 2 to 6 cells, startup p99 is then 1.5 to 3 s.
More early credit (0 to 40% of the booked rate) did not change that.
