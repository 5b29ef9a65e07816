# A new planner fetched a new clip from the origin again

State: fixed

It was a lead of an independent model tester, who had seen a planner's crash raise a new clip's cost from 1.5 to 2.2 copies.

**Cause.** Only the planner knew which relays held the pieces for placement. Its successor granted every piece that a phone still lacked and no sharer had recorded.

**Fix.** A sharer reports those pieces to a new planner in `FillReport::Fetched`. A false report stalls a broadcast, which then forgets its relays, as after a false `FetchResult`.
On 20 real phones, a crash 4 or 6 s after the publication cost 1.89 and 1.82 copies before, and 1.52 and 1.53 afterwards.

**Cost.** One message of at most 128 piece indexes per former relay and takeover.

**Test** in xorcast-sim: `new_planner_does_not_fetch_a_highlight_again`, whose whole clip needs 1.1 copies instead of 2.1.
