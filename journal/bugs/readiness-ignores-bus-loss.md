# `readiness` reported 89% of requests where the cell served 52%

State: fixed

An independent model tester (operator) found it, also in 0.3.0. With 30% opted out and the origins stopped, 53 clips with 1.45 copies per cell
counted as rebuildable, and were refused.

**Cause.** `readiness` required 0.99 copies among the sharers. Admission requires that each segment's supply also covers the bus's loss.

**Fix.** `readiness` applies `compute_piece_yield` at `bus_loss` to each segment. On real processes, it now reports 52%.

**Cost.** It reports less where storage is scarce or the bus is lossy. It still uses the expected supply, and ignores the requester's own cache,
so a clip within a few percent of the limit can go either way.

**Test.** `clip_is_rebuildable_only_if_its_supply_covers_the_bus_loss` (xorcast-control).
