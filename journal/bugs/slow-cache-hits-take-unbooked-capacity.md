# Cache hits on slow disks took unreserved capacity, so other phones were late

State: fixed

An independent model tester (phone storage) found this regression of 39f4981. Phones with intact caches and 60 ms per read were admitted as hits, and 12 healthy phones filled the origin.
After a takeover, or a pause of the slow phones, 2 to 12 of the healthy ones took up to 33 s. Without a fault, three of four hits with 7 ms per read were refused in an idle venue.

**Cause.** The phone reported its unverified pieces as missing also when no second admission took place: after a late timer, a takeover or a slow first admission.
When one took place, it needed capacity for pieces that the phone had.

**Fix.** 39f4981 is undone. The tester's scripts pass with both faults.

**Cost.** [Its bug](unverified-cache-counts-as-intact.md), which needs storage that is both slow and damaged, is open again.

**Test.** `slow_cache_reports_only_the_admitted_deficit` in xorcast-phone-core.
