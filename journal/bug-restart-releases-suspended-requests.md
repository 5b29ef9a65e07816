# A restarted planner can release suspended phones' capacity in favour of phones that have left

State: open

An independent model tester (takeovers) suspended four phones with uncached clips for 22 s, killed six other apps with open requests, and restarted their planner.
Another cell then accepted 10 requests instead of 2, and 2 were late by up to 1.2 s. That needed `tolerated_cell_outages = 0`; a run with the default overbooked without a late request.

**Cause.** A restarted replica cannot tell suspended phones from departed ones. `release_unbooked_requests` drops the oldest requests while the others cover the ledger's
load in an outage. Those others may need nothing from the origin without an outage, or end in another cell.

**Why that rule stays.** Without it, [a venue refuses everything for 30 s](bug-takeover-books-dead-requests.md) after ordinary faults, which is worse.

**Left to try.** Comparing every scenario's load, and keeping the ledger's load itself instead of selected requests; or committing which requests a planner has released. No fix was attempted.

**Test.** `restarted_planner_prefers_suspended_phones_to_departed_ones` in xorcast-control is expected to fail.
