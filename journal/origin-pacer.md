# Fills of the placement phase pass the pacer

**Problem.** They bypassed it. Two mechanisms compensated: a schedule that paused their sockets for fetches, and a reset of their connections at kickoff.
The pauses had gaps [under a sustained load](bugs/fills-delay-accepted-requests.md), and an origin without replicas [reset nothing](bugs/free-fills-outlast-kickoff.md).

**Design.** A response that begins in `placement` gets a gate at its socket (`WriteGate`), and each write needs a permit of the state machine (`handle_write`).
Writes wait while a fetch is queued. In `placement` they get what capped bytes leave of `--link-mbit-s`, less 6% for frame headers; otherwise they are fills under the cap.
Fetches stay under the cap in every phase, because admission books them against it.

The gate is below HTTP and TLS, whose buffers would otherwise leave at kickoff. While the link is unlimited and no fetch needs it, the pacer publishes that in a flag, and a write sends it no message.

**Wrong guess.** The plan was that priority alone would replace the pauses. It does so only if the link's rate is known. Otherwise the fills' sockets are full, and the fills resume as soon as the fetch is in its own socket.
So an origin without the option keeps the earlier estimate, in link.rs: fills wait for twice the cap's time of the fetches, but for this reason at most half of the time.

One origin with a cap of 3 Mbit/s, 38 filling clients, and a link shaped to 6 Mbit/s with a queue of 150 kB. Each row is one run with three rescues of 960 kB, which need 2.6 s of the cap:

| Variant | Rescues |
| --- | --- |
| Before | 4.4, 4.7, 5.2 s |
| Priority alone (not kept) | 6.0, 5.4, 60.7 s |
| Priority and the estimate: the default | 4.0, 4.3, 4.9 s |
| Priority and `--link-mbit-s 6` | 2.6, 2.7, 2.6 s |

**Cost.** Fetches that use the whole cap now stop the fill, as in a match. After kickoff, the rest of each open response, up to 1 MiB, precedes the granted fills.
The benchmark `fill_pieces` (dev profile, a busy machine) varies by 30% between runs, which hides any change. The best medians of four runs:

| Pieces | Before | After |
| --- | --- | --- |
| 11, at scale 50 | 176 µs | 174 µs |
| 750, at scale 50 | 2.53 ms | 2.66 ms |
| 11, at full size | 1.35 ms | 1.39 ms |
| 750, at full size | 173 ms | 180 ms |

**Not done.** Fetches, and responses that begin in a match, are still charged before their sockets, so [stalled readers](bugs/stalled-readers-exceed-cap.md) remain.
The origin does not measure its link's rate.
