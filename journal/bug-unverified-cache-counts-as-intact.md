# A cache that is not verified within 2.8 s counts as intact

State: open

A model's audit of the promises found it. If a phone's storage is both damaged and that slow, the app hears of an acceptance that counted on the damaged pieces. They
are discarded and fetched, so the bytes are correct, but no capacity is reserved for them, and the request can be late. That was not reproduced with real
processes.

**Cause.** The decision is due after 2.8 s, and the check of the cache has not finished.

**Failed attempt.** 41b1dca refused a request whose check had read nothing by then. A reviewer showed that this refuses intact caches, which still have 17 s
and may only have waited behind another download's jobs. It was undone.

**Left to try.** Admitting the unverified pieces as missing, early enough for a second decision. The phone must then also stop counting them in its progress reports.

**Test.** `slow_and_damaged_cache_is_not_accepted_as_a_hit` in `xorcast-phone-core` is expected to fail.
