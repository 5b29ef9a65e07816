# A match's top-ups allocate more than the quota

State: fixed

An independent model tester (placement) found it.

**Symptom.** A venue had 60 phones, 40 clips and a quota of 6.3 clips. In `live`, batches of 10 unpopular clips were published. The allocation was 1.03 quotas after 30 clips, and 1.12 after 70.
By then, none of the 110 clips was rebuildable at the tolerated sharer loss, and 109 were at the forecast refusals. `stored_fraction` overstates the storage by the same factor. No request was late.

**Cause.** `add_broadcast_clips` raises each new clip's optimum to the amount from which a cell can rebuild it. `build_allocation` takes the sum of those optimums as the capacity, which then exceeds the quota.
Phones stay within their quotas, because `count_pieces_per_clip` scales every clip down, including the new ones. `set_allocation` compares only the unscaled amounts, so this can also shrink a clip that is being delivered (from the code, not seen on real processes).

**Fix.** None was attempted. The capacity must be the quota, and the least popular clips must lose their minimums if they do not all fit.
The [undone attempt to keep earlier top-ups](top-up-evicts-earlier-top-up.md) made the excess accumulate, to 1.75 quotas. [Keeping requested clips](light-traffic-blocks-top-up.md) does not change the total.

**Final fix.** The text above describes 0.4.0. [The allocation has no history](../allocation-without-history.md): the minimums are part of one priority order, which is cut at the quota.

**Tests.** `top_ups_stay_within_the_quota` (placement) failed without the fix. `allocation_does_not_depend_on_earlier_allocations` (control) checks the quota after every step.
