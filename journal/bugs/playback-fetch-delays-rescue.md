# A request's last piece waited in a playback fetch at a saturated origin

State: fixed

The stress sweep in [cost-of-fixes.md](../cost-of-fixes.md) found it in the simulator: one request is late by 0.24 s, inside the envelope.

```sh
xorcast workload stress --preset random-unplaced --seed 4000313 --count 1
xorcast workload generate --preset random-unplaced --seed 4000313 --output workload
xorcast simulate workload --trace-phone 92 --output results
```

**Trace.** Phone 92 requests the unplaced clip at 0.458 s. The origin is at its cap throughout.

| Time | Event |
| --- | --- |
| 17.29 s | The cell's radio fails for 12 s, when 29 pieces are missing |
| 18.31 to 18.71 s | Four `Rescue` fetches take 40 to 45 ms each, and leave 1 piece missing |
| 18.57 s | A fetch of 2 pieces has the priority `Playback` and the deadline 19.15 s. The origin never serves it |
| 18.71 to 19.16 s | The phone reports the missing piece every 50 ms, and makes no further fetch |
| 19.16 to 20.66 s | The phone has a tolerated stall. Its deadline passes at 20.46 s |
| 20.66 s | It reads that the `Playback` fetch has expired, fetches the piece itself, and completes at 20.70 s |

**Cause.** The `Playback` fetch was a wrong guess. The planner kept ordering transmissions on the failed radio, and expected 60% of them to arrive.
They covered the last piece, so it granted nothing, although the request was 1 s past its delivery deadline. That wait used the reserve for the stall.

**Fix.** After the delivery deadline, the origin is granted the whole reported deficit, without credit for ordered transmissions. An overloaded origin is exempt,
because it has no capacity for pieces that the bus will probably deliver.

**Result.** With `simulate --set seed=N`, 2 of 60 seeds were late before, and none of 120 is now.

**Cost.** The origin can send an overdue request's last pieces although the bus delivers them too. With [the fix for movers](mover-waits-for-saturated-origin.md),
150 stress seeds from 5000000 serve 65.54% instead of 65.69% in `random-unplaced`, and 60.96% instead of 61.07% in `random-crowds`.

**Tests.** `transmissions_on_a_failed_radio_delay_no_rescue` in xorcast-sim fails without the fix. `queued_playback_fetch_delays_no_rescue` has the traced seed, which now passes without it too.
