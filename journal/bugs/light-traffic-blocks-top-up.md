# One open request for a popular clip blocked every top-up

State: fixed

**Finder.** An independent model tester (core).

**Symptom.** 200 phones were in a live match, with one open request at a time for the second most popular clip. A new clip had no allocation for 60 s, until those requests stopped.

**Cause.** The optimizer did not know which clips were requested. It shrank those with the largest surplus, which are mostly the popular ones, and `set_allocation` rejected the result every 2 s.

**Fix.** A top-up keeps the amount of each requested clip. If the other clips' surplus is too small, they shrink further, lowest priority first, down to the minimum of a new clip.
In the tester's scenario, the new clip has its allocation after 1.2 to 2.4 s. If the other clips cannot free enough, the top-up waits for the requests, as before.

**Cost.** Clips without requests can fall below 85% of their optimum, until a revision between matches restores them. A formerly whole clip has a layout without redundancy,
and keeps at least 24 copies in a cell, so the origin supplies about 0.2% of its pieces after the tolerated sharer loss.

**Remainder.** An allocation of whole clips has nearly all its surplus in a few popular ones. If they all have requests, a popular new clip still waits, although a smaller amount would fit.
After a reduction of `typical_quota_bytes`, the amounts of all partial clips fall, although no phone's quota need have changed. `set_allocation` compares those amounts, so a request for any such clip still blocks the top-up.
A revision between matches also still waits for the requests for the clips that it shrinks.

**Final fix.** The text above describes 0.4.0. [Evictions have two phases](../eviction.md), so an allocation ignores open requests. The protection of requested clips is gone, and a burst defers an allocation only for `forecast_burst_s`.

**Tests.** `open_request_does_not_block_a_top_up_after_a_reduction_of_the_typical_quota` failed without the fix; `continuous_requests_defer_the_allocation_for_one_forecast_burst` covers the burst (both control).
