# A slow phone receives up to two copies of its clip, and is late

State: fixed

**Finder.** An independent model tester (core). It is the remainder of [the repeated grants](slow-link-repeated-grants.md).

**Symptom.** A phone without a radio requested 1.39 MB over a downlink of 0.8 Mbit/s, which needs 15 s. It took 21 to 28 s, and the origins sent 1.5 to 1.9 copies.

**Cause.** A trace of the phone's fetches in three runs showed three causes:

1. From 1.6 s on, the planner counted no open preemptible grant towards deadline work, and granted that work again as rescues. Both waited in the same connection. The phone accepted 1.8 to 1.9 MB.
2. A chunk took longer than the 450 ms timeout, so the phone also asked the standby. That rejected the preemptible grant as `Expired`, and the phone cancelled the attempt that was delivering.
3. A timeout at the standby stays recorded although the first origin keeps responding, so one further timeout ends a queued fetch. That ended three fetches, with 47 kB, in two of the runs.

The phone discarded 0.07 to 0.54 MB for cancelled attempts. Its own final fetch, which the tester also suspected, ordered nothing in these runs.

**Failed attempt at cause 1.** With 1b925b6, all open grants of a request counted towards its work while the origin had slack and a rescue grant had been open for 0.4 s.
Three of six runs took 15.1 to 15.8 s, and the others 22 to 25 s. An independent model tester (rescues) then showed that above a round trip of 0.4 s, grants that expire in transit suppress every rescue:
at 0.7 s and 1.5 Mbit/s, 9 of 12 requests were late without a fault, and none before. The change was undone. Counting only grants that have delivered a piece is untried.

**Failed attempt at cause 2.** A preemptible fetch that one origin rejected as `Expired` kept waiting for its attempt at another. With that and the planner's fix without the condition of slack, four of four runs took
15.1 to 16.4 s, with 1.04 to 1.11 copies, and the same stress seeds passed. But the stored workload `two-stalls-801287` served 38.6% instead of 42.4%, and `stored_stress_failures_pass` requires 40%.
Four other seeds of it served 42.1% instead of 41.0% on average, so that may be noise. Waiting only for an origin that has sent data for the fetch is untried.

The final fetch also counts no preemptible fetch, so it repeats those that are open in a request's last second.

**Fix.** The phone [measures its link](../links.md), and its open grants fill at most a window of about a second at that rate, so a rescue repeats little.
Bytes below TLS count as keepalives, so a long chunk causes no timeout. A fetch that an origin is sending survives a standby's `Expired`, and an origin's response clears the timeouts at the others.

**Tests.** `slow_link_is_granted_about_one_copy_of_a_segmented_clip` (planner, 429 pieces for 300 before), `started_fetch_continues_after_a_standby_rejects_its_expired_grant`
and `timeout_at_a_standby_is_forgotten_while_the_first_origin_responds` (phone-core) failed without the fix.
