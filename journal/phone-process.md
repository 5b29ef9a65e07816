# The phone process

## Problem

40,000 phones must run as processes, each idle in 4 MB, and one must take a 150 MB clip in 64 MB of heap. All figures
are from release builds on a 32-core AMD EPYC VM at load averages of 57 to 125, so times are pessimistic and noisy.

## Control

A parent process drives a phone through its standard input and output. An HTTP control API would have been a second way
for another app to change consent. The pipes also end the phone when the parent exits. The one fault hook,
`--enable-fault-injection`, lets a test make the phone transmit wrong payloads.

## Memory

`RssAnon`, sampled every 30 ms during `xorcast run --scale 1` with caches on tmpfs. One run per row.

| Phone | Peak | At the end of the run |
| --- | --- | --- |
| Requester of 150 MB, default allocator | 17 to 22 MB | 12 to 17 MB |
| The same with one arena, and `malloc_trim` when a worker thread ends | 16 to 26 MB | 2 to 9 MB |
| Requester of 1.5 GB in 67 kB pieces; two runs | 126 MB, 100 MB | up to 33 MB |

A filled phone that has requested nothing has 1.4 MB. A 1.5 GB clip completed in 15.5 to 19.3 s, but misses
64 MB: one stripe is 30 MB, and a decode holds its input and its output.

Buffers up to 4 MiB are on the heap, so at scale 50 a requester also keeps its recent clips there.

## Reserving space for a download

The first version called `fallocate` for the whole clip before the acceptance, so that a full disk could not fail an
accepted request. The guess that this takes no time was wrong on tmpfs: the acceptance of a 1.5 GB clip took 2.3 and
2.4 s, with the event loop blocked. Now the phone checks the free space, reserves in the background, and moves a block
that the disk refuses to the heap. The same acceptances took 0.08 s.

## CPU

`perf` of the 200 phones of the `demo` workload at halftime: `epoll_wait` 21%, cache lookups and reads 10%, socket calls
6%, decoding 2%, and most of the rest in Tokio's scheduler. At scale 50 the cost is the number of wakeups, which the
bus's batching and the planner's orders decide, and the emulated round trip adds one to each message. At scale 1 it is
bytes: page allocation and file copies 46%, decoding 23%, BLAKE3 5%.

A second profile, of 500 phones in a 30 s burst, by system call: `epoll_wait` 16%, socket calls 13%, page faults 7%, `preadv`
7%. Tokio's runtime is 12%, and no function of the phone exceeds 4.1%. Delaying only one direction by the whole round trip would
save a wakeup per message in the other. It was not tried, because it changes the emulated latency of orders by 20 ms.

During a fill, 8% went to page faults and `brk`. Raising glibc's trim and mmap thresholds gave 5.2, 5.5 and 5.1 CPU
seconds for 60 phones against 5.7, 5.6 and 5.6, but 2.9 MB of private memory after the fill against 1.8 MB. Not adopted.

## Idle traffic

A sharing phone with three replicas, over 60 s (`ss -ti`): 810 bytes of TLS records, which is 14 bytes a second, and 73
wakeups. Its 114 TCP segments make that 112 bytes a second at the IP layer, in both directions together. About half of
the segments are keepalives, including those of the link to the simulated bus. Without keepalives, a phone would never
notice that a standby has lost power.

## Connections per replica

A connection to every replica needs 40,000 file descriptors on each, and our test hosts allowed 20,000. With
`replicas_per_phone = 2`, each of five replicas holds 16,000. In a test with 200 phones, a fifth of them moving, a leader
crash broke no promise. The default remains all replicas, because five replicas then serve every cell with any two down.

## Gateway

`cargo bench -p xorcast-phone --bench gateway`; medians of two runs. The roofline is a loopback socket that sends the
same bytes from memory.

| Response | Gateway | Plain socket |
| --- | --- | --- |
| 1 kB | 32, 28 µs | 19, 89 µs |
| 3 MB from the heap | 1.6, 1.3 ms | 1.9, 2.0 ms |
| 150 MB from a file | 106, 79 ms | 98, 98 ms |

The gateway is at the socket's speed within the noise, so `sendfile` was not tried.

A player repeats range requests. Caching a clip's version for a few seconds would make them free, but could serve a
replaced clip as current. So `/clips/{id}` is admitted every time and reuses the download (7 to 9 ms on loopback), and
`/versions/{hash}` names one version and needs no admission.
