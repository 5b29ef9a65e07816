# A cache that is not verified within 2.8 s counts as intact

State: open

A model's audit of the promises found it. With damaged and slow storage, the app hears of an acceptance that counts on the damaged pieces. The bytes are correct, but no capacity
is reserved for them. On real processes, with a damaged cache whose reads stalled for 17.5 s, the request completed after 20.3 to 20.5 s.

An independent model tester (phone storage) found that a request also waits for a cache that is intact but very slow. At 600 ms per read, a hit of 4 MB took 30.7 s beside an idle origin.

**Cause.** The decision is due after 2.8 s, and the check of the cache has not finished. The unread pieces count as present, and decoding waits for all of them.

**Failed attempts.**
- 41b1dca refused every request whose check had read nothing by then, also in an idle cell.
- 39f4981 counted the unverified pieces as missing after 2 s, and had the request admitted again. The first request then took 17.7 to 17.9 s, and the second still 30.7 s.
  But [healthy phones were late, and intact caches were refused](slow-cache-hits-take-unbooked-capacity.md).

**Left to try.** Fetching the unread pieces with spare capacity only, and decoding without them. It has not been attempted, and the code needs three changes for it:
- Loading and decoding share one job queue, so a stalled read also blocks the decoding of received pieces.
- The symbol store counts the cached pieces as present from its creation, and takes no replacement for them.
- A `Progress` has one deficit per segment, which the planner serves as booked work. Unread pieces need a count of their own.

**Tests.** `slow_and_damaged_cache_is_not_accepted_as_a_hit` and `received_pieces_replace_a_cache_that_is_too_slow` in xorcast-phone-core are expected to fail.
[Two further cases](slow-cache-check-without-readmission.md) have their own.
