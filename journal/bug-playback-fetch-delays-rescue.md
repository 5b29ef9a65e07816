# A request's last piece waited in a playback fetch at a saturated origin

State: open

The stress sweep in [cost-of-fixes.md](cost-of-fixes.md) found it in the simulator: one request is late by 0.24 s, inside the envelope.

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

**Likely cause**, from the trace alone. The queued `Playback` fetch counts as supply although the request is already being rescued, so nothing fetches
the last piece at a higher priority. The request is then still open 1.3 s before its deadline, which is less than `tolerated_stall_s`.

**0.3.0** passes this seed, but has the same late request with other seeds of the same workload. With `simulate --set seed=N` for 1 to 12,
it is late with 4 and 8, and 90d7106 with 2. Those runs were not traced.

No fix has been attempted. `queued_playback_fetch_delays_no_rescue` in xorcast-sim is expected to fail.
