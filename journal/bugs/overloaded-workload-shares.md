# Eight overloaded workloads serve less than their tests' first floors

State: limit. It is a missed target and no defect, and [performance](../../docs/performance.md#late-requests-in-stress-tests) has it.

A model's audit of the tests found lowered floors. Every promise holds in these workloads, and the tests keep the lower floors.

| Workload | Served | First floor |
| --- | --- | --- |
| Six in `stress/`, listed in `OVERLOADED_STRESS_NAMES` | 32% to 38% | 40%, which was lowered when the first of them were stored |
| `false-outage-801213` | 21% | 25% |
| Unplaced clips, seed 4391, with the default stall reserve | 32% | 37%, which it meets without the reserve |

**Cause.** Their demand is far above what admission can guarantee with the reserves for stalls, sharer loss and outages. Each reserve
removed late requests. No attempt was made to serve more with them.

**Tests.** `overloaded_stress_workloads_serve_two_fifths`, `venue_with_a_small_outage_reserve_serves_a_quarter` and
`stall_reserve_costs_a_saturated_origin_no_requests` in xorcast-sim are expected to fail.
