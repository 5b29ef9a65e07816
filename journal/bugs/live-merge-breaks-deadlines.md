# An origin that returned during a match lowered the cap, or stopped a server

State: fixed

An independent model tester (restore) started an origin in `live` after a restore. It remembered a lower `origin_mbit_s`, and 12 of 39 accepted requests were late.
A remembered move made the serving origin, or a radio, exit.

**Cause.** [The merge](restored-cell-reverts-configuration.md), like the older adoption of an origin's later revision, checked neither the phase nor open requests.

**Fix.** In `live` or with open requests, a merge that has an unsafe change takes only keys, cells and the returning origin's own move. Otherwise, once the restore is confirmed,
it commits within `WhileIdle`, which pauses admission for the rollout. The origin reports what the merge has left out, and `status` lists that.

**Cost.** Those changes [wait until the cluster is idle](../deferred-merge.md). An earlier write of the configuration discards them.

**Test.** `operations::lost_operations::origin_that_returns_during_a_match_lowers_no_cap` failed without the fix. The tester's scripts pass on real processes.
