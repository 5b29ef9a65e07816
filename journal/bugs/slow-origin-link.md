# A request never completed on a slow or distant link to the origins

State: fixed

Two independent model testers (phone, deadline) found it. Below about 4 Mbit/s, or at a round trip of 0.5 s, an accepted request
did not complete, the origins sent 5 to 9 copies, and the request could stay open after the link had recovered.

**Causes.** The phone cancelled a fetch after 0.45 s without a whole message, repeated it under a new ID, and discarded the responses
to the old one. Those bytes exhausted the acceptance's allowance at the origin, which nothing renewed.

**Fix.**

- A timeout still starts an attempt at the next origin after 0.45 s, but cancels nothing. The first attempt with data cancels the others.
- The client reports the bytes of an incomplete response as keepalives.
- A fetch still ends after failing for 1.5 s. A response to such a fetch doubles that timeout, up to 24 s, for two minutes.
  An outage produces no response, so it does not slow the recovery.
- An exhausted acceptance is extended by one clip, at most once in 10 s per phone and origin. That work ranks after every
  spare grant, so a phone that abuses it delays no deadline and no player.

A longer timeout was rejected without a trial: it would slow the failover, and each stall of a lossy link would still discard
the contents of the socket buffers.

**Cost.** A silent origin keeps a fetch until another origin has data for it. A malicious phone can take one more clip in 10 s
from capacity that only fills would use. No format changed.

**Tests**, each seen failing without the fix: `slow_links::timeout_discards_no_response_of_a_slow_or_distant_origin` and
`failover_timeout_grows_to_the_round_trip` (xorcast-phone-core), `each_part_of_a_slow_response_counts_as_a_keepalive`
(xorcast-origin-client), `exhausted_acceptance_gets_one_spare_copy_per_interval` (xorcast-origin-core).
