# Admission counts on pieces that phones are about to evict

State: fixed

An independent model tester (core) found it.

**Symptom.** In `placement`, with full caches, a publication of 40 clips leaves many old clips without storage. Twelve phones request those at once. Nine were accepted, and 7 of them were late, and took up to 53 s.

**Cause.** An allocation protects only the requests that are open at its commit. Planners counted each recorded prefix until the phone reported its eviction, about 4 s later, and booked no origin capacity.

**Partial fix.** Outside a match, `get_record` returns at most the assigned length. Planners reload their records when that limit changes, and a request is priced again if an allocation was committed before it. With two seeds, the script now has 2 and 3 acceptances and none late; requests that came 10 s later had 2 acceptances before the fix.

**Cost.** Outside a match, each replica computes the lengths once per allocation, role and quota, and keeps 2 bytes per clip version for each.
It does so on the planner's thread, under one mutex for all of its cells. An independent model tester (placement) timed the first admission after an allocation on a busy machine, with a different quota on each phone:
61 to 102 ms (once 486) with 100 phones and 2,400 clips, against 11 to 27 ms before, and 108 to 145 ms (once 270) with 140 phones and 4,000 clips. Later admissions took 2 to 17 ms, and no promise was broken.
Extrapolated, not run: 1.5 s for a replica with 13 reference cells, which exceeds the 0.35 s before a takeover, and at most 96 MB for 40,000 different quotas and 1,200 versions. Equal quotas share their entries, and a match is unaffected.

**Remainder** (from the code, not seen on real processes). During a match, phones keep their surplus until they need the space, so it still counts: a limit would refuse requests that they can serve. A request that is accepted between a phone's decision to evict and the commit of its report can lose those pieces. The same holds for a request that is open while a top-up is replaced after a match, and on a planner whose replica has not yet applied the allocation. A full fix must delay the acknowledgment of an eviction while a request needs the pieces.

**Remainder after a match** (reproduced by an independent model tester (placement)). In `live`, a top-up took the storage of 12 clips, and 12 phones requested them right after `phase placement`. All were accepted, and 8 were late, and took up to 65 s (4 and 31 s with another seed; 8 and 57 s before the partial fix).
None was late without the change of phase, or if the requests came 10 s later. `get_record_limit_revision` applies no limit until the top-up is replaced, which the open requests defer. But a phone that enrols in `placement` gets no fill grant, so it evicts its surplus at once.
Applying the limit in every `placement` phase was not tried. It would also discount the surplus of phones that have not enrolled again, which `pieces_beyond_the_assignment_count_while_phones_keep_them` forbids, and add the cost above while the match's requests are open.

**Final fix.** The text above describes 0.4.0. [Evictions have two phases](../eviction.md), which replaced the assigned lengths and their cost.

**Tests.** `eviction_waits_for_earlier_requests_in_every_phase_and_not_for_later_ones` and the rest of `evictions` (control), `withdrawn_pieces_serve_the_accepted_request_and_no_new_admission` (planner), and `withdrawn_pieces_stay_stored_and_recorded_until_their_eviction_is_permitted` (phone-core).
