# `readiness` briefly counted no phone after `phase placement`

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. 0.3.0 did not have it.

**Cause.** The end of a match begins a new period of attendance, and each replica records its connected phones only every 0.5 s. The same gap followed 3 hours later.

**Fix.** Before it answers `/v1/readiness` or `/v1/placement`, a replica commits its unrecorded phones. With `replicas_per_phone`, it also waits until the match has been over for 1 s, for the other replicas' phones.

**Cost.** Those queries can take a commit longer.

**Limit.** With `replicas_per_phone`, other replicas' phones can still be missing for about a second: if a replica has over 8,192, and when the period changes after 3 hours. No test uses that option.

**Test.** The system test `connected_phone_counts_as_soon_as_a_match_has_ended` failed without the fix.
