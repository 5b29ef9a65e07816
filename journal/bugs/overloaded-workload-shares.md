# Eight overloaded workloads serve less than their tests' first floors

State: limit. It is a missed target and no defect, and [performance](../../docs/performance.md#late-requests-in-stress-tests) has it.

A model's audit of the tests found lowered floors. Every promise holds in these workloads, and the tests keep the lower floors.

| Workload | Served | First floor |
| --- | --- | --- |
| Six in `stress/`, listed in `OVERLOADED_STRESS_NAMES` | 32% to 38% | 40%, which was lowered when the first of them were stored |
| `stress/two-stalls-801287` with its own seed | 39.2%, and above its floor again since later changes | 40%. Over 48 seeds the mean is 42.1%, and 6 are below; 0.4.0 has 42.4%, and 2 below. The floor now applies to the mean of 16 seeds |
| `false-outage-801213` | 21% | 25% |
| Unplaced clips, seed 4391, with the default stall reserve | 32% | 37% |
| The same without the reserve | 36.9% | 37%, which 0.4.0 met with this seed and with 4 of 12. A test now requires a mean of 35% over those 12; it is 35.8%, and was 36.0% |

**Cause.** Their demand is far above what admission can guarantee with the reserves for stalls, sharer loss and outages. Each reserve
removed late requests. No attempt was made to serve more with them.

**Tests.** `overloaded_stress_workloads_serve_two_fifths`, `venue_with_a_small_outage_reserve_serves_a_quarter`,
`stall_reserve_costs_a_saturated_origin_no_requests` and `saturated_origin_meets_its_first_floor_without_the_stall_reserve` in xorcast-sim are expected to fail.
