# An origin whose addition a restore has lost is ignored if it returns during a match

State: open

An independent model tester (restore) found this regression of [the safe merge](bug-live-merge-breaks-deadlines.md). An origin that was added after the backup returned in `live`.
The cluster did not add it, not even in a later phase, and `status` did not name it. If it was the only running origin, every request got a 503. Its revocations were merged.

**Cause.** `select_safe_changes` omits added origins. The origin's memory then counts as merged, and `status` surveys only configured origins.

**Not tried.** Repeating the merge when the cluster is idle, or adding the origin at once if no request is open.

**Workaround.** Start the origins before the phase becomes `live`.

**Test.** `safe_changes_include_the_addition_of_the_returning_origin` (xorcast-net) is expected to fail.
