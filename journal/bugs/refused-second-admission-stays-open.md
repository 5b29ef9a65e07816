# A request that its second admission refused counted as open for 30 to 45 s

State: fixed

An independent model tester (phone storage) found it in `status`, with damaged caches.

**Cause.** The first admission stayed in the replicated state. The phone closed a refused request only after a change of planner.

**Fix.** It also closes one that it has repeated with its intact pieces. That costs one message.

**Test.** `refusal_of_a_second_admission_closes_the_first` in xorcast-phone-core.
