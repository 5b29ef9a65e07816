# A cache that is not verified within 2.8 s counts as intact

State: fixed

A model's audit of the promises found it. If a phone's storage is both damaged and that slow, the app hears of an acceptance that counted on the damaged pieces. They
are discarded and fetched, so the bytes are correct, but no capacity is reserved for them, and the request can be late. That was not reproduced with real
processes.

**Cause.** The decision is due after 2.8 s, and the check of the cache has not finished.

**Fix.** If not even the check's first job has ended, the phone refuses with `Unavailable`. That job reads at most about 4 MB, and decoding waits behind it, so such a
phone could not keep a deadline. A late acceptance leaves the check 0.2 s. If a longer check is unfinished, the pieces that it has read stand for the cache, as the
first segment normally does: damage among them prevents the acceptance, and damage found later is repaired.

**Rejected on paper.** Admitting the unverified pieces as missing reserves nothing unless the phone also stops using them, because its next progress report counts them.
Refusing every unfinished check would refuse a large, intact clip at each retry.

**Cost.** A phone whose storage or CPU stalls for the whole 2.8 s is refused although its cache may be intact.

**Tests.** `slow_and_damaged_cache_is_not_accepted_as_a_hit` in xorcast-phone-core fails without the fix. `late_acceptance_leaves_time_for_the_cache_check` and
`slow_check_of_an_intact_sample_delays_the_acceptance_only_until_its_timeout` bound the refusals.
