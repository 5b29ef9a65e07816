# A requester of a new clip that changed its cell waited for a saturated origin

State: fixed

The stress sweep in [cost-of-fixes.md](../cost-of-fixes.md) found it in the simulator: one request is late by 2.9 s, inside the envelope.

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

**Cause.** The origin had capacity for one copy of the clip, and the move needed a second. Admission reserves for the move of the largest request, but dropped that
reserve with the one for a mass move once a cell had lost most of its sharers, as cell 2 had at 31 s. The envelope makes those two faults alternatives,
but it allows ordinary movement with either.

**Fix.** The reserve for one mover remains after a sharer loss.

**Result.** With `simulate --set seed=N`, 6 of 60 seeds were late before, and none of 120 is now.

**Cost.** After a sharer loss, a small origin refuses the second requester of an uncached clip, as it does before one.
[The other fix](playback-fetch-delays-rescue.md) has the served shares with both.

**Test.** `mover_that_leaves_a_crowd_completes_in_time` in xorcast-sim fails without the fix.
