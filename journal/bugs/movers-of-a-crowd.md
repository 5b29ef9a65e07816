# Movers of a crowd were late in cells that had not fetched their clip

State: fixed

The stress sweep of 0.3.0 found it (`random-crowds` 2000721): 3 requests were late by up to 1.9 s. 113 phones of one cell requested an
uncached clip, for which the origin needs 10 s. A few walked into the two other cells, so the origin had to send three copies.

**Cause.** Admission discounted the copies for movers by the forecast that the other cells request the clip too, and have booked it. They had not.

**Fix.** The discount goes only as far as the other cells' loads in the ledger could contain such a copy. The ledger does not name clips, so
a cell whose load is for other clips still counts.

**Cost.** That workload serves 3 points less. The reference venue serves 87.1%, as before.

**Test.** `movers_of_a_crowd_get_an_uncached_clip_in_cells_that_have_not_fetched_it` (xorcast-sim); the workload was late without the fix.
