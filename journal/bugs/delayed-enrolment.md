# A delayed enrolment restored an old quota, and the phone evicted pieces

State: fixed

A lead from a model's reading of `enrol_phone`, reproduced in a test of the phone's state machine, not on real processes.

**Cause.** A replica repeats a proposal until it commits, for example after a partition. The phone applied the answer to such an old `Enrol`,
although it had enrolled with a larger quota at another replica since.

**Fix.** Each enrolment has a serial, which the `Assignment` repeats. The phone applies only the answer to its open request. An answer for an
earlier quota makes it enrol again, which corrects the state. If that answer is lost too, the state has the old quota until the phone's next
enrolment; no piece is evicted.

The state does not order enrolments by serial, because a phone whose clock had stepped back could then never enrol again.

**Test.** `delayed_answer_for_an_earlier_quota_evicts_nothing` in crates/xorcast-phone-core fails without the fix.
