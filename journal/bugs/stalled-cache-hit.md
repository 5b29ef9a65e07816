# A cache hit was late after a tolerated stall

State: fixed

An independent model tester (deadline) found it in the simulator: with a deadline of 8 s and `tolerated_stall_s = 5`, a slow decoder's
cache hit completed after 10.4 s.

**Cause.** Admission required only the time to decode that one clip.

**Fix.** It also requires the tolerated stall, and the decoding of the phone's other clips that can complete at the same time.

**Cost.** Hits without that time are refused or get the low rendition. With the defaults, that needs 18.5 s of decoding.

**Test.** `cache_hit_is_admitted_only_with_time_for_a_stall` (xorcast-planner), seen failing without the fix.
