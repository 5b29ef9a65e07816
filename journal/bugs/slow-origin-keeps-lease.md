# An origin with slow links to the other servers kept the cap lease from a healthy one

State: fixed

Found by an independent model tester (core). With a round trip of 0.45 s from origin 0 to the other servers, egress fell to 50 to 70% of
the cap, and 13 requests took up to 26 s. The loss of the same links was tolerated.

**Cause.** A vote lasts 395 ms from its request, and each voter has one request in flight. Above a round trip of about 0.2 s the lease
has gaps, and above 0.395 s it is never held. The requests still arrived, so origin 1 kept voting for origin 0.

**Fix.** An origin times every answer, refusals too (voter_latency.rs). It is *slow* while another origin, and half of the replicas, have
answered late twice in a row. Its bid then comes last, unless phones need it and no other origin has anything to send. It keeps asking the other
origins, and has its precedence back when they answer within 0.1 s. If no vote can arrive in time, it keeps no phone waiting.

**Failed attempts.** Evidence that expired after 5 s kept a healed origin out for longer than the random fault schedules allow. A slow origin that
still bid for returning phones held them for 2.8 s, without ever getting the lease.

**Cost.** In the tester's script at round trips of 0.19 to 0.8 s, the move cost 0.7 to 1.8 s of egress, and no request was late. If every origin was that far from its voters, [they traded the lease](slow-origins-trade-lease.md).
`status` does not name a slow link. The bid has a new JSON field.

**Tests.** `lease_leaves_an_origin_with_slow_links_to_its_voters_and_stays_away` in crates/xorcast-origin-core fails without the fix, and
`slow_origin_gets_the_lease_if_no_other_can_serve` bounds the cost.
