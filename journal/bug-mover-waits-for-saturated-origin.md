# A requester of a new clip that changed its cell waited for a saturated origin

State: open

The stress sweep in [cost-of-fixes.md](cost-of-fixes.md) found it in the simulator: one request is late by 2.9 s, inside the envelope.

```sh
xorcast workload stress --preset random-crowds --seed 4001503 --count 1
xorcast workload generate --preset random-crowds --seed 4001503 --output workload
xorcast simulate workload --trace-phone 380 --output results
```

**Trace.** The origin has 90 Mbit/s for three cells, and is at its cap from 32 s. The leader is paused from 29.6 to 45.6 s.

| Time | Event |
| --- | --- |
| 32.4 s | Phone 380 requests the crowd's new clip of 116 MB in cell 2, and the bus begins to deliver it |
| 35.8 s | It moves to cell 1 with 2,307 of 2,593 pieces missing. It gets no piece from that cell's bus |
| 36.0 to 45.1 s | Its first `Rescue` fetches wait 9 s at the origin, and its `Playback` fetches expire |
| 52.4 s | About a quarter of the clip is missing at the deadline |
| 55.3 s | It completes, with 89% of its bytes from the origin |

**Likely cause**, from the trace alone. The move turns a request that shared the bus with the crowd into nearly a whole clip from the origin, which has
no capacity left for it. That resembles [bug-movers-of-a-crowd.md](bug-movers-of-a-crowd.md); why its fix does not cover this move was not examined.

**0.3.0** passes this seed with 0.5 s to spare, but has the same late request with another seed of the same workload. With `simulate --set seed=N` for 1 to 12,
it is late with 11 (by 0.08 s), and 90d7106 with 6 and 8 (by 2.1 and 1.8 s). The sample is too small to tell whether the fixes made it worse.

No fix has been attempted. `mover_that_leaves_a_crowd_completes_in_time` in xorcast-sim is expected to fail.
