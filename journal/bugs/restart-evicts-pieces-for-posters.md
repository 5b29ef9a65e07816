# A phone that restarted during a match evicted pieces for posters

State: fixed

A lead of an independent model tester, confirmed by reading.

**Cause.** The posters' reservation does not change during a match, but a starting phone took it from its stored listing, which had the posters of that match.

**Fix.** At the start, the reservation is limited to what the cache does not use. The phone takes the full one when it learns that no match is live.

**Test.** `start_reserves_no_cached_piece_for_the_posters_of_a_live_match` (phone).
