# Relays that reach no origin make requests late

State: fixed

An independent model tester (core) cut 12 idle sharers of a cell of 50 off from the origins, on real processes, while 36 healthy phones requested three new clips. Up to 22 requests were late, by up to 6.3 s.

**Cause.** The planner forgot a relay's failed grant. It prefers the relay with the emptiest buffer, which was always one whose fetches fail. Each failure cost 1.5 s and a part of the paced deadline rate.

**Partial fix.** A deadline grant that delivers no piece starts a backoff of 30 s for its phone. The planner first looks for a free relay, a sharing requester and a reclaimable buffer among the other phones, and only then among all.
An outage of the origin therefore removes no relay. Preemptible grants do not count, because they also expire at a busy origin.

Three runs of the tester's script then had no late request, and longest waits of 11.7 to 12.1 s. A run without the fix had 23 late requests.
With links of 20 kbit/s instead of a partition, none was late either, but the longest wait was 15.3 s: a grant that delivers slowly starts no backoff.

**Cost.** The other sharers relay more during a backoff, which a cancelled fetch can also start. A new planner must find each failing relay again.

**Tests** in xorcast-planner: `relays_without_an_origin_make_no_request_late` had late requests in 12 of 16 cells without the fix. `relays_get_grants_again_after_an_outage_of_the_origin` covers the opposite error.

**Many relays.** Each failing relay cost at least one grant, and the planner tried the candidates in the order of their slots. In mock cells of 1,000 phones, no request was late if the first 50 failed. If the first 200 did, 11 to 34 of 36 were late.
Now a relay gets only 8 pieces until it has [measured its link](../links.md), the search for new relays starts at varying slots, and measured ones take the work once there are 16.
`many_relays_without_an_origin_make_no_request_late` failed without that. The backoff remains, for a relay whose link fails after its measurement.
