# Admission counts on pieces that phones are about to evict

State: open

An independent model tester (core) found it.

**Symptom.** In `placement`, with full caches, a publication of 40 clips leaves many old clips without storage. Twelve phones request those at once. Nine were accepted, and 7 of them were late, and took up to 53 s.

**Cause.** An allocation protects only the requests that are open at its commit. Planners counted each recorded prefix until the phone reported its eviction, about 4 s later, and booked no origin capacity.

**Partial fix.** Outside a match, `get_record` returns at most the assigned length. Planners reload their records when that limit changes, and a request is priced again if an allocation was committed before it. With two seeds, the script now has 2 and 3 acceptances and none late; requests that came 10 s later had 2 acceptances before the fix.

**Cost.** Outside a match, each replica computes the lengths once per allocation, role and quota, and keeps 2 bytes per clip version for each.

**Remainder** (from the code, not seen on real processes). During a match, phones keep their surplus until they need the space, so it still counts: a limit would refuse requests that they can serve. A request that is accepted between a phone's decision to evict and the commit of its report can lose those pieces. The same holds for a request that is open while a top-up is replaced after a match, and on a planner whose replica has not yet applied the allocation. A full fix must delay the acknowledgment of an eviction while a request needs the pieces.

**Tests** (control). `admission_outside_a_match_does_not_count_on_pieces_beyond_the_assignment` and `request_is_priced_again_if_an_allocation_is_committed_before_it` failed without the fix. `accepted_request_keeps_the_surplus_on_which_it_counts_during_a_match` is expected to fail.
