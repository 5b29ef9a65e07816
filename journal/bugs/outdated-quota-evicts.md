# An assignment for a quota that had been raised since evicted pieces

State: fixed

A lead of an independent model tester, reproduced in a test of the phone's state machine, not on real processes. The app lowers the quota and
raises it again before the answer arrives, for example while the phone is offline. The phone evicted down to the lower quota, and downloaded the pieces again.

**Cause.** A phone has one enrolment in flight, and applied its answer although the quota had changed and the next enrolment was due.

**Fix.** It discards an answer for another quota than the current one, also one that waits for the end of a download.

**Cost.** None.

**Test.** `answer_that_a_larger_quota_has_outdated_evicts_nothing` in xorcast-phone-core downloaded 35 pieces instead of 20 without the fix.
