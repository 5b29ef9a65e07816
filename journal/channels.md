# Wi-Fi channels as a resource

**Problem.** A stadium without a broadcast radio has channels of about 100 Mbit/s that 40 to 200 phones share. Admission took the air for free. A replay of its accepted
downloads through one queue per channel had 12 to 23% of them late. [The manual](../docs/wifi.md) has the rules; this file has the reasons.

**Roofline.** An original takes a channel of 100 Mbit/s for 12 s, and the time budget leaves 14.85 s. With 200 phones, the channel carries 8.7 originals in the 105 s of a burst, which is
11.6% of its 75 requests. The rest are cache hits, so placement decides the first target, and the channel's utilization the last few points.

## Where the channel is scheduled

| Option | Verdict |
| --- | --- |
| Planners pace their grants so that the rates add up | Not built. A channel divides its rate equally, so one greedy grant takes half from a request that needs 80%. With roaming, most channels have phones of several cells, whose planners hear of each other only through commits. |
| One planner owns each channel | Not built. It needs a second ownership protocol, and grants that cross planners. |
| **The origin paces each channel** | Built. It already orders all grants by priority and deadline, sees every cell's phones, and also serves a phone that has no planner. It offers only a channel's first transfer, so a chunk costs two tree operations. |

The origin's queue alone was not enough. Each step below came from a failing simulation:

1. **Planners issue deadline work at an even pace, and players get the idle time.** On a channel that admission has filled, that used the slack of the early deadlines for late ones. Two channels of two cells
   each, with three times their load, finished requests after up to 20.9 s, and a lone original used 87% of its channel. Now a deadline with under 4 s of slack in the ledger is *tight*, and its work is
   granted at once. The same channels then complete one clip every 2.07 s, in deadline order, where the rate allows 2.0 s. Making all work tight would queue a new low rendition behind every earlier one.
2. **Two origins on one channel share it equally, and each measures the other as competing traffic.** Phones of a channel therefore choose their origin by the channel. That broke in three ways: a
   roaming phone kept its old origin (late by 1.5 s), a stall of the phone looked like a silent origin (4 late in one random seed), and after a restart the new phones returned while the old ones stayed (late by 0.6 s).
   Now fetches move with the phone, any response of the channel's origin ends a failover, and one fetch a second tries it.
3. **Fills.** Sixteen phones that could not tell their channel filled without a limit, and six requests were unfinished after 900 s. Limiting those fills only while the origin served requests failed, because the
   second origin served none. Fills to unknown channels now share a tenth of one channel's rate, which makes live fills slow for phones on a mobile network. Other fills use half of their channel, because their phones measure nothing.
4. **Framing at `--scale`.** A chunk of 20 ms was one piece of 640 bytes on a slow scaled channel, with 7% framing, and keepalives took 5% more. Chunks now have at least 4 kB, and the pace and the claims count keepalives.
5. **The cap and a channel in series.** At a busy cap, deadline order starts a request too late if it needs most of its channel's time. A long request ranks by its latest start, and so does a channel's first transfer, for
   the bytes that wait behind it. A constant advance for all tight grants was rejected on paper: it would starve a phone's own final fetch.

## The ledger

The origin ledger holds one total per cell, which a successor has to estimate and reserve. A channel's ledger holds one claim per request instead. A takeover then changes nothing, a roaming phone moves one entry, and the commit runs
the same deadline test for any number of cells. A stale claim only overstates. An admission carries the fresh claims of its own cell's requests on the channel, so the reports, which need a change of 0.5 s of airtime, matter only to other cells.

**No reserve covers roaming with originals.** Two originals that have started within 4.75 s of each other need more than 20 s on one channel of 100 Mbit/s. Reserving for that refuses every original. The reserve is therefore
`tolerated_moving_share` of the rate and the time for takeovers, about 4 s, which holds two or three low renditions. `check` runs an ideal schedule with the whole deadline to tell an impossible deadline from a missed one. A miss explains one late request, and only if the conditions at the admission do not already cause it.

## Measuring the rate

| Signal | Verdict |
| --- | --- |
| The origin's unflushed bytes | Not built. Socket buffers hold seconds of a scaled channel. |
| The highest rate that a recent phone has measured | Not built. Four slow links would slow a fast channel, so slow phones would harm others. |
| The sum of the phones' rates | Not built. It is right during congestion, and n times too high once pacing has ended it. |
| **A phone falls below its own best while another one receives** | Built. Independent slow links are steady, so only a shared limit does that. The sum of the received bytes is then the goodput. |

The first version raised the estimate by 25% with each faster report. A real rate limiter passes a chunk as one burst, so on real processes the estimate kept returning to the configured rate: with three of four channels halved, 6 of 33 downloads were
late. A report above 1.5 times the configured rate now raises it by 2%, and admission uses the lowest estimate of 8 s. A channel with one download at a time is never measured; its phones' links are.

## Startup

**Where slow starts waited.** With the target's network, 43% of the requests miss the cache, and need 1.05 to 1.12 times the origin's cap. The backlog reaches about 10 s of the cap. Deadline grants then took all of it in deadline order, so nearly
every miss of the last 40 s waited 10 s for its *first* segment. With a faster origin, 15% of the misses waited on their channel instead.

**Roofline.** Players need 30% of a clip of 60 s before its deadline. The other 70% can wait 14.85 s, which holds a backlog of 13 s of the cap, against the 11.9 s that admission books. So every accepted request can start in time. The
played share is limited by bytes: the cap is fully used from about 20 s on, and a load above 1.11 must be refused in part.

[playback-precedence.patch](playback-precedence.patch) ranks those segments by their playback time. The first two figures are for seeds 1 to 3 with `--cells 4`; the last counts the failed seeds of `random-channels` from 100 on, whose clips are short.

| Option | Started, % | p99, s | Failed seeds |
| --- | --- | --- | --- |
| Before | 75.8 | 12.0 | 9 of 60 |
| Every early segment is a rescue grant with its playback time | 94.7 | 11.3 | |
| A link's window counts only the grants that rank earlier; a channel needs no slack; wider preemptible windows | 98.5 | 0.20 | 38 of 60 |
| Granted just in time, within windows of 0.4 s | 98.4 | 0.19 | 39 of 60 |
| The same, only with 4 s of slack on the channel | 85.3 | 11.4 | 9 of 30 |
| Only for requests with at most 40% of early pieces, and only below 80% of the cap | 97.5 | 4.4 | |
| **The same, while the booked rate and the early pieces fit the cap** | 98.4 | 0.19 | 5 of 40 |

All of a short clip is early, so in an overloaded venue new requests took the whole cap from older ones. Plays have no precedence: with it, 7 of 16 seeds with long clips failed instead of 2. With long clips at twice the cap, seeds 1000 to 1089
had 47 late requests in 20 seeds before, and 36 in 14 after; that includes other changes of the same day. Seeds 200 to 239 got worse, from 1 failed seed to 4 or 5 ([bug](bugs/late-requests-on-channels-at-saturated-origin.md)).

Wrong guesses: that duplicate grants made requests late (38 failed seeds became 32), and that waiting fetches lost their booking (no change). Booking 90% of the cap for low renditions played 0.4 points more, and was dropped because it spends the headroom.

### Rejected: it trades the deadline

Those sweeps mixed several changes, so one executable then ran with and without the precedence alone, on 150 new seeds:

```sh
xorcast workload stress --preset random-channels --bus-mbit-s 0 --min-clip-mb 120 --max-clip-mb 300 --low-rendition-ratio 0.125 --play-share 0 \
    --unknown-channel-share 0 --contended-share 0 --channel-mbit-s 100 --origin-mbit-s 300 --seed 46000 --count 150
```

| | Started within 1 s | Played | Failed seeds | Late requests |
| --- | --- | --- | --- | --- |
| Without | 32.0% | 60.9% | 18 | 47 |
| With | 53.7% | 60.5% | **29** | **84** |

Most of the further ones are late by under a second. The deadline is a promise and the startup a target, so the precedence was removed again. It can return once the origin can go back to deadline order at any moment.

### Results with the patch

Simulated with `--cells 4` and the options of the next section, on seeds 37001 and up. The origin's cap is scaled to the phones.

| Network | Seeds | Target | Result | Late |
| --- | --- | --- | --- | --- |
| Low renditions, 20 cells | 1 | 99% play, p99 1 s | 100.0% play, 99.8% start within 1 s, p99 0.19 s | 0 |
| Low renditions | 6 | | 96.7 to 99.9% play, 98.8% in all; p99 0.2 s in four seeds, 5.5 and 8.7 s in the two that refuse the most | 0 |
| 200 phones per 100 Mbit/s, originals | 3 | 35% | 36.9% served; p99 2.3 s instead of 8.8 s | 3, as before |
| 40 phones per 100 Mbit/s | 3 | 52% | 58.8% | 4, and 4 before |
| 40 phones per 200 Mbit/s | 3 | 85% | 89.6% | 0 |

`check` excuses 3 of those 7. The sweep and the real processes were not measured again.

## Results

The simulator ran `xorcast workload generate --preset wifi --seed SEED` with the options below, on seeds that no tuning used. In that preset, 20% of the phones roam.

| Network | Options | Seeds | Target | Result | Late |
| --- | --- | --- | --- | --- | --- |
| 200 phones per 100 Mbit/s, low renditions | `--origin-mbit-s 10000` | 9104, 9105 | 99% play, startup p99 1 s | 99.6 and 98.6% play, p99 12.3 and 12.4 s | 0 |
| The same with 4 cells | `--cells 4 --origin-mbit-s 1000` | 9101 to 9103 | | 99.6, 98.7 and 95.6% play | 0 |
| 200 phones per 100 Mbit/s, originals | `--cells 4 --low-rendition-ratio 0 --origin-mbit-s 100000 --cellular-share 0` | 9101 to 9103 | 35% served | 37.3, 36.7 and 34.5% | 2 |
| 40 phones per 100 Mbit/s | Those and `--channel-size 40` | 9101 to 9103 | 52% | 58.9, 59.5 and 55.9% | 3 |
| 40 phones per 200 Mbit/s | Those and `--channel-mbit-s 200` | 9101 to 9103 | 85% | 88.7, 89.1 and 87.3% | 1 |

The six late requests took up to 23.2 s. The counts are raw. The first version of `check` attributed them to a phone that roamed into a full channel with an open original. The startup is a [known issue](bugs/wifi-startup-under-load.md).

**Real processes.** `xorcast run` put 300 phones behind three shared links of 50 Mbit/s, without a radio process:

```sh
xorcast workload generate --output venue --preset wifi --seed 9102 --cells 2 --cell-size 150 --channel-size 100 --channel-mbit-s 50 --clips 100 --storage-mb 250 --origin-mbit-s 300
```

Of 113 requests, 99.1% played, 3.5% got the original, 79.6% started within 1 s, and none was late. The simulator had the same shares, and a startup p99 of 8.9 s against 9.2 s.

With `--seed 9103 --channel-size 50 --channel-mbit-s 200 --contended-share 0.5 --contended-mbit-s 100 --origin-mbit-s 3000 --low-rendition-ratio 0` instead, other traffic halves about half of the channels. Real processes
served 73.5% and the simulator 74.3%. One real request was late by 0.25 s, on a channel that had slowed after its acceptance.
