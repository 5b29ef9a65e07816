# The origin's disk: reading ahead, and keeping recovery pieces

## Reading ahead

**Problem.** The pacer read each piece itself. With 1 ms per read, all phones together got 67 kB per ms: 0.54 Gbit/s. The cap of 10 Gbit/s is 18,600 pieces a second, so it needs a queue depth of 19.

| Option | |
| --- | --- |
| `posix_fadvise`, then read in the pacer | A miss still stops every phone, and copies and hashes stay on one thread |
| Read after the charge, in each connection's task | Reads that end together reach the sockets together, above the cap |
| **Build the next 20 ms of chunks on 64 threads** | The state machine still decides the order, and charges at the send |

A transfer whose chunk is pending yields to the next. Waiting for it would keep the order exact, but every new grant would idle the cap for one latency.
A stalled read used to silence the origin, which sent its phones to another. Keepalives now continue, so the fetch is rejected after the same 0.45 s.

Eight phones fetch 150 MB each. The origin has 2 cores and the phones 4, on a machine at a load average of 90. `LD_PRELOAD` adds the latency to each read of a piece.
The rate is that between 5% and 95% of the bytes. Only 0.4.0 is a release build.

| | Warm, Gbit/s | CPU s per GB | 1 ms per read, Gbit/s |
| --- | --- | --- | --- |
| 0.4.0 | 9.0 to 9.4 | 1.22 to 1.26 | 0.5 (one run) |
| Before, as a dev build | 7.4, 8.4 | 1.39, 1.50 | |
| Reading ahead | 6.8 to 7.0 | 1.83 to 1.85 | 6.0 to 6.3 |

The latency no longer limits the rate; the CPU does. Reading ahead costs a warm origin about a quarter more of it: a chunk changes threads, and leaves the processor's cache while it waits.
The target of 10 Gbit/s is missed on these 2 cores. Copies are 24% of the profile; a connection's write buffer, which grows to 1 MiB for each write, is the next suspect.

## Fewer wakeups and copies

The profile of a warm origin had 17% in copies, 8% in zeroing, and 15% in waking threads, against 10% in AES-GCM. The roofline is the kernel's two copies, its page allocation, the checksum and AES-GCM: 30% of 1.67, or 0.5 CPU s per GB.

- A thread was woken for every piece. Now one thread takes the queue, and a read gets its own only after 1 ms in it. Trying `RWF_NOWAIT` first would need no timer, but tmpfs and some file systems lack it.
- A response was encoded into a vector, copied to a buffer that grew to 1 MiB, and then encrypted. It is now encoded in place, and written piece by piece.

`scripts/measure-data-path fallback`, three rounds each, on 8 reserved cores of a machine at a load average of 150. Only 0.4.0 is a release build; a release build of "before" was no faster. The two changes were not measured apart.

| | Phones | Origin's cores | Before, Gbit/s | CPU s per GB | After, Gbit/s | CPU s per GB |
| --- | --- | --- | --- | --- | --- | --- |
| Warm; 0.4.0 has 10.1 to 11.2 and 1.16 to 1.28 | 8 | 2 | 7.5 to 8.5 | 1.58 to 1.84 | 9.1 to 9.4 | 1.43 to 1.58 |
| 1 ms per read | 8 | 2 | 6.5 to 7.7 | 1.77 to 1.92 | 5.0 to 7.8 | 1.68 to 1.76 |
| 1 ms per read | 16 | 2 | 6.6 to 8.4 | 1.88 to 2.10 | 7.9 to 8.6 | 1.71 to 1.80 |
| 1 ms per read | 16 | 3 | 7.2 to 9.8 | 1.85 to 1.98 | 9.1 to 10.0 | 1.78 to 1.79 |

At 1.79 CPU s per GB, 10 Gbit/s take 2.2 cores. In the last row the origin had idle time, so the limit is probably the phones' five cores.

**A warm origin still uses a quarter more CPU time than 0.4.0.** Reading ahead zeroes a cold buffer, and reads it again after it has left the cache: 19% of the profile. Only reading a cached piece at its send would avoid both, and that was not built.

## Recovery pieces

They were in unlinked files, so a restart encoded and hashed the catalog again. A clip of 10 MB or more now has a named sparse file. The background encoder syncs it, and then
appends the checksums and digests, so no fetch waits for a sync. Damage deletes the file. The store's format version is unchanged, and 0.4.0 ignores the directory.

| Restart with 8 clips of 150 MB | CPU s | Read | Written |
| --- | --- | --- | --- |
| 0.4.0 | 16.0 | 6.0 GB | 2.4 GB |
| Now | 1.2 | 1.2 GB | 0 |

The rest is the verification of the source pieces. Damage in the recovery pieces is found only when one is read.
