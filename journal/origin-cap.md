# One egress cap for several origins

## Problem

The cap belongs to the venue, and the envelope includes the loss of one origin of two. Admission counts on the whole cap,
served in priority and deadline order. The origins together must never exceed it, and a survivor must get all of it within
a fraction of a second.

## Options

Only the last was built. The others were rejected by argument.

| Option | Objection |
| --- | --- |
| A fixed share for each origin | A crash halves the capacity that admission counted on |
| A share by demand, and all of it when the other origin is silent | A partition between the origins doubles the egress. Spare traffic at one origin can run while Rescue waits at the other |
| A lease in the Raft log | An election stops the origins. Without a quorum they stay stopped, when phones depend on them most |
| One origin hands byte credits to the others | It still needs an elected origin, and adds a round trip to each chunk |
| **One origin sends at a time, under a lease** | Every origin needs a link for the whole cap, but a survivor needs that in any design |

An origin holds the lease with the votes of all other origins, or of a majority of the replicas. The votes are soft state,
outside Raft. `xorcast-origin-core/src/lease.rs` has the safety argument. The price is 1% of the cap, for the rejections
and keepalives of the other origins.

## The limiter

A token bucket with rate r and burst b sends up to r + b in a second, so it would have to run below the cap: by 2.5% for a
25 ms burst, plus one chunk. A sliding window over the last second enforces the cap exactly, and the bucket then runs at
the whole rate. With 32 phones over loopback TLS, the payload rate was 1.242 to 1.249 GB/s in 5 transfers of 1.3 s under a cap
of 1.25 GB/s (`cargo bench -p xorcast-origin -- reference_cap`, 8 threads of a shared AMD EPYC VM). With a checksum
at each read, it was 1.174 to 1.248 GB/s.

## Failover

Real processes, one cell of 150 phones at scale 50, a cap of 2.5 MB/s, one run each. All promises held. The lost time is
the shortfall against the 2.45 MB/s of the neighboring seconds.

| Fault on the lease holder | Egress in the affected seconds, MB | Lost time |
| --- | --- | --- |
| SIGKILL | 1.33 | 0.46 s |
| ... its restart 8 s later | 1.99 | 0.19 s |
| SIGSTOP | 1.08, 1.80 | 0.82 s |
| ... SIGCONT 8 s later | 1.87, 2.29 | 0.30 s |

In virtual time, 200 random schedules of pauses, restarts, one-way partitions and delays of up to 600 ms never gave two
holders or a second above the cap (`cargo test -p xorcast-origin-core`).

## Mistakes

- The first crash run killed the standby, because the workload generator drew the origin at random. It tested nothing.
- Equal deadlines were served in arrival order. In simulation, a phone's small repair then waited behind its own large
  grant. A phone's own fetches now go first, the smallest first.
- A restarted origin took the lease back before it had copied the clips that it missed. It now asks the other origins
  only after its first comparison with the catalog.
- Clips were verified only when opened or encoded. In an independent check, files damaged under a running lease holder were
  served indefinitely: 7 requests failed and 33 were late. Every read now checks a CRC-32, and a mismatch reloads the clip.

## Open

Symbol hashes are computed in the sending task. A query for a whole 150 MB clip delays later transfers by about 0.1 s.
