# Segmented downloads on the phone

## Problem

A download was one codeword. It loaded all cached pieces before the app heard of the acceptance, decoded in jobs of 90 MB, and
gave the app nothing before the last byte. Each of those would delay the first frame.

## Structure

Each segment has its own symbol log, hash check and surplus repair, in the indexes of its codeword. Only the list of suspected
senders is common, so a sender that is caught in the first segment is audited in the others. A version without segments is one
segment.

We considered a priority queue of jobs in each driver. Instead a download runs one job at a time, for its earliest segment, and a
job takes at most 4 MB (8 MB for the file's hash). First-in, first-out drivers then need no change, and a first segment waits for at
most one job per other download.

Segments cost the phone no CPU time. For 150 MB (`cargo bench -p xorcast-phone-core --bench receive`, medians of two runs at a load
average of 30), receiving takes 142 and 160 ms with segments and 142 and 156 ms without. Decoding and verifying takes 217 and
213 ms, against 369 and 260 ms, because the largest transform has 2,048 points instead of 4,096.

## The check of the cache before the acceptance

Admission counts on the cached pieces, so damage must be found while a refusal is still possible. A full hit has 150 MB to read.

| Option | Why, or why not |
| --- | --- |
| Check everything first | The best-cached clips would start last: an estimated 0.15 to 0.5 s on a phone's flash |
| Check only the first segment | Without an origin or a peer, one damaged piece found later leaves an accepted request open for ever |
| **Check the first segment; check everything if it is damaged, or if the origin cap could not replace all cached pieces in half the deadline** | |

The first segment has every 50th piece index, so it is a sample: 150 damaged pieces (7% of a clip) escape it with a probability of 5%.
Damage that escapes is reported within the first second or two, and is served like discarded symbols. It is not admitted again.

## What each mechanism gains alone

Simulated reference cells; startup p99 in seconds. One seed each, so differences under 0.05 s are noise.

| Mechanism | Workload | With | Without |
| --- | --- | --- | --- |
| Reports every 50 ms | 2 cells, seed 8; 3 cells, seed 21 | 0.34; 0.34 | 0.53; 0.53 |
| The origin replaces an urgent segment's wrong symbols | `--malicious-share 0.1`; `--preset malicious`; 2 cells, seed 8 | 0.43; 0.42 | 0.51; 0.39 |
| The phone fetches an overdue segment while no planner replies | `--fault quorum-loss`, 2 cells, seed 8; `rolling-restart`, 4 cells, seed 7 | 1.65; 0.90 | 1.78; 0.90 |

The last gains little, by design: it waits 0.5 to 0.7 s, and a takeover is faster. The slowest startups after a leader's crash wait 1.0 to
1.5 s for the decision, which no phone can shorten.

## How early reports become frequent

On real processes (one cell of 400 phones, both builds at once, twice), the phones took 30.2 and 29.8 CPU seconds at halftime, against
26.1 and 25.7 for the first release. Their wakeups had risen by the same 17%. Reports were frequent from 1 s before a segment was needed.

| Frequent from (3 cells, seed 21) | Reports | Startup p99 |
| --- | --- | --- |
| 1 s before | 112,438 | 0.34 |
| 1 s, skipping a report if no frame has arrived | 109,295 | 0.37 |
| 0.5 s, skipping | 88,891 | 0.39 |
| 0 s, skipping | 87,067 | 0.39 |
| Never | 86,519 | 0.53 |

Nearly all of the gain is in the first segment. The planner completes a later one about 0.5 s early, so its frequent reports were
wasted. Skipping saved little and was dropped. We chose **0.5 s without skipping**. On six other workloads it sent 20 to 21% fewer reports
than 1 s, and p99 was 0.35, 0.38, 0.37 (10% malicious), 0.39 (`realistic`), 0.33 (`--scale 5`) and 0.50 (`mass-crash`), against 0.35,
0.37, 0.42, 0.39, 0.33 and 0.40.

## Wrong guesses

We expected those reports to be half of the added CPU time. With 0.5 s the phones still took 29.4 s, against 25.0 s for the first
release. The same build took 24.3 s without segments and 30.6 s with them. The profile is flat and follows wakeups (329,000 and 375,000).
The planner sent 36,500 and 49,000 orders for the same rounds and transmissions, and an order costs its sender several wakeups.

With 10 stripes, an early planner had a p99 of 2.97 s, against 0.42 s with one stripe. We suspected that the phone reports a piece as held
when it has only half of its symbols. Reporting the least complete stripe's pieces gave 3.04 s. The cause was in the planner, which
gave up playback times in a full cell.
