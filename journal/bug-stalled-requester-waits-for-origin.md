# A requester that stalls shortly before its deadline can wait for a saturated origin

State: open

The stress sweep in [cost-of-fixes.md](cost-of-fixes.md#stress-sweep) found it in the simulator: 2 requests are late by up to 0.8 s, inside the envelope. With 0.3.0, the longest wait is 20.9 s.

```sh
xorcast workload generate --preset random-mixed --seed 8000977 --output workload
xorcast simulate workload --trace-phone 45 --output results
```

**Trace.** The bus has 400 Mbit/s. The origin has 30 Mbit/s, and is near its cap throughout.

| Time | Event |
| --- | --- |
| 8.9 s | Phone 45 requests a clip of 150 MB, of which it has cached nothing |
| 11.2 to 12.7 s | The radio stalls |
| 25.0 to 26.5 s | The phone stalls |
| 27.6 s | A segment still lacks 1,156 pieces |
| 29.7 s | It completes, with 14% of its bytes from the origin |

Without the phones' stalls, the longest wait is 16.6 s. It stays late without the lying phones, the damaged caches, the consent changes, or the leader's partition.

**Likely cause**, not confirmed. The phone misses transmissions that serve several requesters of that clip. Repeating them takes bus time beyond the stall reserve, and the origin has no spare capacity.

No fix was attempted. `requester_that_stalls_during_a_shared_delivery_completes_in_time` in xorcast-sim is expected to fail.
