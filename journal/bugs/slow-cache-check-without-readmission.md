# Slow and damaged storage can still be accepted as a cache hit

State: open

These are the cases of [bug-unverified-cache-counts-as-intact](unverified-cache-counts-as-intact.md) that no second admission can cover. If the check of the storage is unfinished after 2.8 s, the app
hears of an acceptance for which no capacity is reserved. If the data is damaged too, the request can be late. Only tests show them, and no fix has been tried.

1. **The first acceptance takes over 1.5 s.** A second admission that is as slow cannot commit within 2.4 s of the request. Refusing instead is that bug's failed attempt.
   A fix needs a later decision, or a check that starts before the acceptance.
2. **A completed clip is requested again.** Its download only verifies the stored bytes and has no symbol log, so it cannot count them as missing. A fix must receive
   into a segment while a job verifies it. Dropping the copy instead would download an intact clip again, or refuse it.

**Tests.** `requests::slow_and_damaged_cache_is_not_accepted_as_a_hit_after_a_slow_admission` and `requests::slow_and_damaged_completed_clip_is_not_accepted_as_a_hit`
in xorcast-phone-core are expected to fail.
