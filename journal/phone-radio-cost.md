# What the radio costs a phone

All runs are on veth pairs, where the sender pays for the delivery to all receivers, and on a machine at a load average of 90. Nothing ran on a wireless interface.
0.4.0 is a release build, and the new version a dev build. Each range is three runs.

| | 0.4.0 | Now |
| --- | --- | --- |
| Idle sharer beside 143,000 frames/s | 63 to 65% of a core; 50,000 wakeups/s | 0.05%; 7 wakeups/s |
| Sender of one 150 MB request | 1.13 to 1.24 CPU s | 0.30 to 0.31 CPU s, in 4,900 sends |
| Its rate, between 5% and 95% of the bytes | 0.80 to 0.82 Gbit/s | 1.61 to 1.62, the bus's rate |
| That request | 1.60 to 1.69 s | 1.16 to 1.18 s |
| Its requester | 1.27 to 1.33 CPU s | 0.85 to 0.86 |
| The same beside 100,000 other frames/s | 1.62 to 1.87 | 0.89 to 0.97 |

The idle row is the gain of leaving the group alone. The last row against the one above shows the filter's: other frames cost 0.45 s before, and 0.08 s now. Batching and receive offload were not measured apart.

## Batches and opt-outs

At 1,600 Mbit/s a frame lasts 6.8 µs, and a send with its poll took 8. `sendmmsg` saves only the system call, and a minimal socket buffer still admits two datagrams, so the sender uses segmentation offload.
A fixed batch of 25 would stay in the kernel for 5 s at a share of 50 kbit/s. A batch therefore starts at one datagram, grows by one for each 16 that drain in time, and returns to one after a drain of over 2 ms or an idle half second.
If a fast link collapses, one batch can remain. The opt-out completes only when it has left, as it did for one datagram, but still after at most 5 s.

**Wrong guess.** A writable socket was taken for an empty one, as with single datagrams. Under load, the test found the last frame of a batch still queued after the opt-out. The sender now asks for the queue's length (`SIOCOUTQ`).

Receive offload joins one sender's datagrams before the socket filter runs, which sees only the first. So the filter passes joined ones. It compares two bytes of each content ID, which is exact below 16,384.

## Interleaved senders

The simulated bus has one FIFO queue, which hid that a receiver read 67 kB for each frame when senders alternate. Known pieces now stay until their last stripe. An LRU cache would miss every time once the cycle of terms exceeds it.

[bus-turns.patch](bus-turns.patch) gives the bus a round robin. It is not applied, because it reveals [a loss in the planner](bugs/planner-assumes-fifo-medium.md). A turnaround per frame would cost ten times the frame at 60 µs, which is why Wi-Fi aggregates. A turn therefore lasts up to 64 turnarounds.

| Served share, simulated | FIFO | Turns |
| --- | --- | --- |
| Reference, 3 cells | 86.5% | 86.6% |
| With a turnaround of 60 µs | 85.0% | 85.0% |
| 2 cells, one slowed down | 94.1% | 93.9% |
| Demo at scale 2, slowed down | 90.7% | 90.7% |
| Demo with malicious senders and no usable origin, 10 seeds | 71.7% | 70.6% |
| The same on a later planner, 6 seeds | 70.8% | 71.2% |

**Wrong guess.** The fifth row suggested that overlapping rounds outlast the planner's settling time of 60 ms. 110 and 160 ms gave 70.2% and 71.0%, and the last row reversed the sign, so it was noise.

## Scrubs

Each start read the whole cache. Every read checks a CRC anyway, so the first scrub now waits until the phone charges. Damage and a truncated file still start one at once.
The index does not store damage, so a phone that restarts on battery reports its damaged pieces again until it reads one.
