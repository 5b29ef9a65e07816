# A restarted planner can release suspended phones' capacity in favour of phones that have left

State: fixed

An independent model tester (takeovers) suspended four phones with uncached clips for 22 s, killed six other apps with open requests, and restarted their planner.
Another cell then accepted 10 requests instead of 2, and 2 were late by up to 1.2 s. That needed `tolerated_cell_outages = 0`; a run with the default overbooked without a late request.

**Cause.** A restarted replica cannot tell suspended phones from departed ones. It dropped the oldest requests for good while the others covered the ledger's
load in an outage. Those others may need nothing from the origin without an outage, or end in another cell.

**Fix.** The ledger now limits the amount of uncertain work, and no request is dropped. The amount is reserved for the requests that need the origin most, and passes to the next
when one ends. Only a return from a suspension or a repeated request lowers it.

**Not used.** Keeping the oldest requests until every scenario is covered. One old uncached request would keep all later ones, and [dead requests](takeover-books-dead-requests.md) would have no bound.

**Cost.** If the departed phones wanted uncached clips and the suspended ones cached clips, too much of the origin is reserved, for up to 30 s. With the other fixes for suspensions,
50 seeds of `random-pauses` from 9100000 serve 70.26% instead of 70.37%.

**Tests** in xorcast-control, seen failing without the fix: `restarted_planner_prefers_suspended_phones_to_departed_ones`, `restarted_planner_prefers_uncached_clips_to_later_cached_ones` and
`departed_phones_inherit_no_reservation_from_suspended_ones_that_have_returned`. In one run of each build on real processes, the other cell accepted 9 requests before and 6 after,
and 7 without killed apps. None was late in either.
