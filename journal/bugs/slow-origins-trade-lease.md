# Two origins with slow links traded the cap lease

State: fixed

Found by an independent model tester (core), as a regression from [the rules for a slow origin](slow-origin-keeps-lease.md). With a round trip of 0.22 s from
both origins to the other servers, egress fell to 20 to 45% of the cap, and 43 to 49 requests were late. 0.3.0 sent about 50%, and none was late.

**Causes.**

- Each voter had one request in flight, so the lease had a gap in every round trip, in which the other origin could take it.
- A slow holder was needed for one turn only, even if the other origin was slow too.
- Phones that both origins reject during a slow handover return, and make the former holder needed. With turns of 1 s, the handovers went on.

**Fix.** The driver keeps up to eight requests in flight per voter, so the lease has no gaps up to a round trip of about 0.34 s. While every origin is slow,
a needed holder stays needed, and a holder with something to send completes a turn of 5 s, whatever the other's priority. A phone's return
then counts only after 0.8 s, and a lease that comes back within 1 s starts no new turn.

**Failed attempts.** With only the first two causes fixed, 2 of 5 runs of the tester's script still had late requests. Ignoring a phone's return for 0.8 s left 1 of 5.
With the long turn, crossing requests gave a yielded lease back for a new turn, and a phone starved in the mock cluster.

**Cost.** While every origin is slow and the holder is busy, a phone that reaches only another origin waits about 5 s for each turn.
An origin opens up to eight connections to a slow or paused voter. Above a round trip of 0.395 s from every origin, none gets the lease, as in 0.3.0.

At the start, origin 1 takes one turn without any phone, which no test covers. The handover test therefore waits 10 s instead of its draft's 5 s.

**Tests.** The script passed 4 of 4 runs, with a longest wait of 16.7 s. On an overloaded machine, the script for a lease that flaps between healthy origins
had late requests in 2 of 6 runs without the fix, in 1 of 5 with its drafts, and in 2 of 7 with it. The cause of those was not examined.
These fail without the fix: `lease_renewal_does_not_wait_for_the_previous_vote` (xorcast-origin),
`lease_stays_at_the_only_slow_origin_that_phones_reach`, `handover_between_slow_origins_does_not_provoke_another` and
`busy_slow_origins_take_long_turns_for_phones_that_reach_only_one` (xorcast-origin-core).
