# `readiness` briefly counted no phone after `phase placement`

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. 0.3.0 did not have it.

**Cause.** The end of a match begins a new period of attendance, and each replica records its connected phones only every 0.5 s. The same gap followed 3 hours later.

**Fix.** Before it answers `/v1/readiness` or `/v1/placement`, a replica commits its unrecorded phones. [A later fix](readiness-lags-with-replicas-per-phone.md) makes the other replicas commit theirs too.

**Cost.** Those queries can take a commit longer.

**Test.** The system test `connected_phone_counts_as_soon_as_a_match_has_ended` failed without the fix.
