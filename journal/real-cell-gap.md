# Why a real cell served less than the simulator

One `unforecast` cell (`--cells 1 --first-half-s 30 --low-rendition-ratio 0.125 --fault leader-crash@20`, seed 9001, scale 100) served
62.1% on an idle machine and 65.1% in the simulator. The simulator's own spread is small: five scenario seeds of another such workload
gave 71.2 to 72.3%.

## Locating it

The records of `run` and `simulate` were compared in windows of 10 s (seed 1, version 0.2.0: 70.1% against 72.3%).

| | Simulated | Real |
| --- | --- | --- |
| Bus bytes in each window from 0 to 80 s | 20.0 MB | 19.7 to 20.0 MB |
| Origin bytes in each window to 60 s | 3.2 MB | 3.2 MB |
| Bus bytes before time 0 | 15.9 MB | 8.7 MB |
| Highlights requested in the first 15 s: from the cache; the origin; XORs | 0.8; 0.5; 2.4 MB | 0.3; 2.9; 0.2 MB |

Rates, losses and the takeover were the same, so the first guesses (the radio's batching, decoding time, the reduced search) were not
pursued. The difference was there before the first request: the highlights were only half placed. They then needed the origin, which
other requests lacked, and gave no side information.

The orders showed why. Placement's pacer multiplied its rate by 0.8 for each round whose result was 30 ms overdue, and added 0.01 for
each other one. One stall of 100 ms made four rounds overdue. A poll wakes 700 phones on one machine, so stalls are frequent, and the
simulator has none. Rounds of 58 pieces fell to 15 at a high priority, and to 3 on a loaded machine. Timers that fire 1 to 2 ms late
also cost 5 to 10%, because each round earned a fixed 20 ms.

## Options

| Option | Result |
| --- | --- |
| Add jitter to the simulator | Not built: real phones stall too, so the product was wrong |
| A longer limit than 30 ms | Not built: a new request's first frames would wait that much longer on a slow bus |
| **Lower the rate only when the delay grows from one overdue result to the next** | Chosen. A slow bus makes it grow; after a stall it shrinks. Rounds still wait while a result is overdue |
| The same, ignoring rounds that expire without a result | On a bus with a tenth of its rate, the queue still reached 526 ms after 2 s. An expiry now counts as a drop |

## Measurements

The machine had 32 cores and a load average of 35 to 200, so single runs vary. Each pair ran at the same time.

The pacer alone, in megabytes on the bus before time 0:

| Seed, scale | Simulated | Old pacer | New pacer | Served: simulated; old; new |
| --- | --- | --- | --- | --- |
| 1, 200 | 6.9 | 6.3 | 7.0 | 70.7; 71.2; 71.2% |
| 2, 200 | 10.2 | 7.1 | 8.8 | 62.1; 63.5; 62.1% |
| 3, 200 | 9.2 | 1.4 | 4.9 | 63.2; 62.4; 61.3% |
| 4, 200 | 6.0 | 6.0 | 6.1 | 64.5; 65.1; 64.0% |
| 9001, 100 | 16.6 | 13.1 | 14.2 | 64.0; 62.1; 63.5% |
| 1, 100, load 195 | 15.6 | 2.8 | 5.1 | 71.7; 69.3; 59.5%, with 24 late requests that were not traced |

At scale 200 the placement improved, but there was no gap in the served share to close.

Version 0.2.0 against the new pacer, together with the datagram control plane and the harness's priority, at scale 100:

| Seed | 0.2.0, simulated and real: served | placed MB | New: served | placed MB |
| --- | --- | --- | --- | --- |
| 1 | 72.3; 71.7% | 15.9; 13.6 | 72.0; 71.2% | 15.6; 14.9 |
| 2 | 64.5; 61.1% | 21.5; 9.1 | 65.6; 66.4% | 21.4; 15.7 |
| 3 | 66.1; 60.8% | 21.0; 12.1 | 63.7; 63.5% | 20.5; 20.7 |
| 9001 | | | 63.2; 63.7% | 16.6; 14.9 |
| 9001, no highlights | | | 71.7; 72.3% | |

The mean gap of seeds 1 to 3 fell from 3.1 points to 0.1, and in 0.2.0 it grows with the bytes that were not placed. The simulator's own
share is 0.5 points lower on these seeds than in 0.2.0, and 1.9 lower on seed 9001, after the other changes between the two builds.

## The harness's own delays

On 4 shared cores with 1,000 phones, the harness used 3 s of the run's 207 s of CPU time. It is late only when it waits for a core, so
it now raises its priority and the radios' when it may. A higher niceness for the phones needs no privilege, but would also put them
behind every other program on the machine.

| The whole cell, with its servers, on | Longest replay delay | With the priority |
| --- | --- | --- |
| 2 shared cores, scale 100 | 8 ms; 55.4% served | 6 ms; 53.0% served |
| 1 shared core, scale 200, twice | 81 and 123 ms | 11 and 30 ms |

The delays of 1.3 s on virtual machines were not reproduced. On one core, 78 to 107 requests were late in all four runs, while the longest
stall was 0.1 s: the scheduler favors a thread that mostly sleeps. The statistics therefore also have each kind of process's wait for a core.

## The full venue's gap

40,000 processes served 2.7 points less than the simulator, with a coded share of 42% against 50%. The guess was that waiting for a core
lowered the search effort. It was wrong: 3 to 13% of the rounds had a reduced search before the fault, and the forecast clips had about the simulator's
sources. The highlights did not. Their requesters had cached 33 to 73% of the simulator's share.

A phone verifies pieces from the radio with a signature from the holder of the cap lease. It began at a random origin, and each standby
refused it within its part of 1% of the cap. With 14 origins, most phones waited for minutes. The simulator has no such walk. One cell with
`--set origin_count=14` reproduces it (`unforecast`, seed 9001, scale 100):

| | Served | Cached share of the five placed highlights |
| --- | --- | --- |
| Simulated | 71.5% | 0.33, 0.06, 0.09, 0.35, 0.15 |
| Real | 69.3% | 0.15, 0.04, 0.06, 0.24, 0.08 |
| Real, starting at origin 0 | not comparable: the machine's load average was 113 | 0.33, 0.07, 0.08, 0.35, 0.15 |

With the usual origins, the same cell on the final code served 69.9% against 70.7% simulated, at a load average above 170.

That alone made the full venue worse (57.4%, run 6). All phones now reached origin 0 and kept their connections for 20 s, so it ran out of
its 20,000 files, and relays could not fetch. Keeping 12,000 connections alive and closing the others had been meant to prevent that.
Now a phone closes its connection after 0.5 s, HTTP may use a quarter of the files, and a signature is served before other fills. The
origin then had at most 13,300 files open, and accepted about 2,000 connections a second. That rate is the remaining limit: a clip
published 14 s before halftime is not recorded in time. Verifying several clips with one request, or at a standby, would lift it.
