# Workload 409087 serves less than its floor since clips have up to eight segments

State: fixed

With `tolerated_cell_outages = 1`, `small-cell-409087` served 33.1 to 33.8% with three seeds. Its floor is 35%, and release 0.4.0 serves 35.2%. No request is late.

**Cause.** Shorter segments cost more turnarounds, so requests ended later and held the outage reserve for longer. That is [fixed](../streaming.md#turnarounds) in the mean: 16 other origin
caps from 192 to 208 Mbit/s serve 35.2 to 37.9%. The loss at the workload's own cap of 200 Mbit/s has not been traced since. Before that fix, it began with one admission at the reserve's limit.

**Fix.** [Fuller orders](../order-count.md) need fewer turnarounds, and the workload exceeds its floor again. It did so with each of their last three variants.

**Test.** `small_cell_with_a_long_turnaround_serves_its_floor_at_its_own_cap` in `xorcast-sim/tests/late_requests.rs`.
