# The simulator's CPU time

A full venue took half a core-hour. Profiles of two cells on one thread, in a release build:

| Share of the time | Reference | `unforecast` |
| --- | --- | --- |
| The planner's rounds | 50% | 24% |
| Admission | 5% | 4% |
| Collecting placed pieces | 0% | 12% |
| Reading cached pieces | 9% | 4% |
| New assignments after a highlight, at replicas and phones | 0% | 10% |

Most of it is cache misses, and no other part exceeds 5%.

| Change | Result |
| --- | --- |
| mimalloc; transparent huge pages | 25.6 to 29.7 s and 21.4 to 27.1 s, against 24.1 to 24.6 s: nothing beyond the noise of a shared machine. Not used |
| **A rank index in place of the binary search for a collected piece** | Kept. Measured only together with the next row |
| `-C target-cpu=native` | Not a default, because the executable must run elsewhere. With the index: `unforecast` 33.0 and 32.3 s to 26.9 and 26.3 s; the reference, which the index does not affect, 23.5 and 24.2 s to 22.6 and 20.9 s. The records of `unforecast` are identical |
| Skipping signatures | Not built: at most 6%, and the simulator would no longer run the origin's authorization |
