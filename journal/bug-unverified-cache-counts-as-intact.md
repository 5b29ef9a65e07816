# A cache that was not verified within 2.8 s counted as intact

State: fixed

A model's audit of the promises found it. With damaged and slow storage, the app heard of an acceptance that counted on the damaged pieces, and no capacity
was reserved for them. On real processes, with a damaged cache whose reads stalled for 17.5 s, the request completed after 20.3 and 20.5 s.

**Cause.** The decision is due after 2.8 s, and the check of the cache had not finished.

**Failed attempt.** 41b1dca refused every request whose check had read nothing by then, also in an idle cell. It was undone.

**Fix.** After about 2 s, the phone counts the unverified pieces as missing, also in its progress reports, and has the request admitted again. Each counts again once it is
verified. The same request now completes after 17.7 and 17.9 s. If the first acceptance takes over 1.5 s, no time is left for a second admission. The pieces then count
as missing from 2.8 s on, and the planner replaces them like damage that is found after the acceptance. A completed clip that is requested again still counts as intact.
Both cases are an [open bug](bug-slow-cache-check-without-readmission.md).

**Cost.** With a cache that is intact but that slow, a cell without capacity for the unverified pieces refuses the request or selects the low rendition. Other cells send those pieces needlessly.

**Tests.** In xorcast-phone-core, `slow_and_damaged_cache_is_not_accepted_as_a_hit` and the three tests with `unverified` in their names.
