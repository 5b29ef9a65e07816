# After a partition of a planner, an idle cell refuses repeated requests, and they stay open

State: fixed

Found by an independent model tester (delivery). A planner's packets to the phones were dropped just before 20 requests. Its successor refused all 20,
although 11 are served without the fault. Ten still counted as open, so `phase placement` waited until 40 s after the requests.

**Causes.** The former planner committed the admissions, and its `Accepted` messages were lost. The successor kept that load reserved for stalled phones,
also against the same requests, because only a `Resume` reduced it. And nobody closed a refused request that another planner had admitted.

**Fix.** Before a new planner admits the requests of its warm-up, it subtracts those that its cell has already booked from the inherited load.
A phone sends `Close` after the refusal of a request that it first sent in another epoch.

**Not used.** A close by the refusing planner, which cannot know whether the former planner's `Accepted` has arrived.
Subtracting each request only at its own admission served 4 of the 20 on real processes.

**Limits.** In one run on real processes, 7 of the 20 were served and none stayed open. The gap to 11 was [another bug](repeated-requests-refused.md).
The refused request of a 0.3.0 phone stays open until the leader expires it.

**Tests**, seen failing without the fix. `repeated_requests_use_the_capacity_that_the_former_planner_has_booked_for_them` (xorcast-control)
and `refused_request_is_closed_if_a_former_planner_can_have_admitted_it` (xorcast-phone-core).
