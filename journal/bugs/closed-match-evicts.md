# `phase closed` made phones evict pieces while accepted requests were open

State: fixed

A lead of an independent model tester. A test of the control plane shows the messages; no late request was reproduced.

**Cause.** Replicas told phones that the match was over in every phase but `live`. In `closed`, every phone therefore reserved storage for the posters
that had been published during the match, and enrolled with a smaller quota. That assignment made it evict all that the match's top-ups had let it keep.
It could download nothing instead, because the origins require a fill grant outside `placement`, and the assignment had none.

**Fix.** For listings, assignments and the fill's progress, a match lasts until `phase placement`.

**Cost.** Phones store new posters and repair damage from `phase placement`, not from `phase closed`. In `closed` they fill under the origin's cap, at the lowest priority.

**Test.** `phones_are_told_of_the_end_of_a_match_only_in_the_placement_phase` in xorcast-control fails without the fix.
