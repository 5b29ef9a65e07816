# The simulated bus

## Problem

A reference cell carries 2,900 frames a second at scale 50 and 147,000 at scale 1. A frame lasts 340 or 6.8 µs, and a
Tokio timer resolves 1 ms. A bus that slept for each frame would lose most of its airtime.

## Design

The bus computes each frame's start from the time at which it was queued and the end of the previous frame, in
nanoseconds. The timer decides only when receivers are told, so a late timer loses no airtime. A test checks that the
logged start times of 300 frames are exactly contiguous.

Stepping 1,000 loss chains for each frame would dominate the simulator. The chain's n-step probability has a closed form,
so only a frame's subscribers are sampled, 3.4 on average in a reference cell.

Phones connect by TCP, so that the only loss is the model's and a crash purges the phone's frames at once.

## Roofline

`cargo bench -p xorcast-radio --bench bus`, on a 32-core AMD EPYC virtual machine at a load average of 50 to 100, where
repeated runs differed by up to 50%. A round has 300 orders and 102 ms of airtime; each frame has 6 receivers out of 72.

One write and one read on loopback, with hot caches and no wakeup, take 9.3 µs for 1,400 bytes and 19.5 µs for 70,000.

| | Transfers per frame | Roofline | Server and clients, 3 runs | Server alone | Round, median |
| --- | --- | --- | --- | --- | --- |
| Scale 50 | 1 order, and 72 × 3 / 300 flushes | 16 µs | 66 to 70 µs | 30 to 37 µs | 124 to 125 ms |
| Scale 1 | 7 × 1,360 bytes | 2.7 µs | 8.8 to 10.7 µs | 5.4 to 7.8 µs | 130 to 134 ms |

A round's time includes the wait for the last flush. The server thus needs a tenth of a core for a cell at scale 50, and
about one core at scale 1, where it defaults to 8 threads. Both are about 4 times the roofline. At scale 1 the profile is
mostly `sendto` and copies. The state machine takes 0.23 to 0.41 µs per frame.

## Changes

CPU seconds in the halftime of the demo preset at scale 20; each pair of versions ran three times, side by side.

| Change | Server before | Server after | Phones before | Phones after |
| --- | --- | --- | --- | --- |
| Delay frames by up to 40 ms instead of 15 ms | 2.57, 2.47, 2.23 | 2.41, 2.33, 2.16 | 15.3, 14.8, 15.7 | 14.5, 14.5, 15.7 |
| That, and wake only to flush or confirm instead of every 1 ms | 2.82, 2.50, 2.62 | 1.70, 1.55, 1.56 | 16.2, 14.8, 15.4 | 15.4, 14.8, 15.0 |

We had expected the longer delay to save 30% of the phones' wakeups; it saved 2% of their CPU. The timer was the server's
largest cost. The two together raised the median wait from 7.5 to 7.8 s, and every request was still served.
Flushing every 20 ms did not recover that: the median waits were 7.3, 10.7 and 8.1 s against 7.3, 11.7 and 7.8 s, with
the load average rising to 200.

A pool of write buffers was tried and removed. With an unlimited bus rate, page faults and `madvise` took more time than
the writes, but at the real rate the pool gained nothing at scale 1 (6.4, 7.3, 7.3 µs against 5.4, 5.8, 7.8), and about
5 µs per frame at scale 50 (27, 29, 28 against 35, 37, 30), for up to 60 MB of idle buffers.

## The back ends, at commit f87b6740

A back end (`xorcast-radio`) takes `RadioCommand`s and returns `RadioEvent`s. It drops a frame that has waited 500 ms. In the multicast back end, a shorter stall of the process can add to that.

| Message | Meaning |
| --- | --- |
| `Subscribe` | Deliver only frames with a term of these clip versions (at most 64) |
| `SubscribePieces` | Also deliver these plain pieces of one version (at most 8 versions) |
| `Transmit`, `Confirmation` | Queue up to 2 MiB of frames; all were sent, or one was dropped |
| `Purge` | Discard the queued frames, at an opt-out or a change of cell |
| `Cell`, `Frame` | The phone's cell, or no link; a frame and its sender |

The server writes a receiver's frames every 40 ms (4 ms in the second after it subscribes). A phone that stops reading loses
frames after 256 writes, and delays nobody. Tokens and control requests use TLS, and frames are unencrypted, as on a radio. The server
reads the revocations from the replicas' API.
