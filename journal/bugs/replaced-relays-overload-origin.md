# At a saturated origin, the pieces of replaced relays were fetched and never broadcast

State: fixed

In `random-links` 16003155, a request on 0.8 Mbit/s was 16 s late with an intact radio. Its first segment got almost no piece for 12 s. Seed 17000219 had two late requests from the same cause, one of them on a fast link.

**Cause.** The planner forgot a relay's grant after half of the requester's remaining time, and granted the pieces again. At a saturated origin the grant was only queued. Its pieces arrived, its result was ignored, and the replacement
queued behind it with the same fate. The first segment's grants wait longest, because they leave the least airtime before the deadline. From the deadline on, every round replaced all grants, until the request's allowance for relays was spent,
and its own link had to carry the rest.

**Fix.** A replaced grant stays open, so its result makes the relay a holder. A relay has at least two round trips and 0.4 s.

| Change | 16003155 | 17000219 |
| --- | --- | --- |
| None | 1 late | 2 late |
| The result counts | 0 | 0 |
| That, and the least time (kept) | 0 | 0 |
| That, with 1.6 s unless a later grant has overtaken it | 0 | 0 |

The served shares are unchanged. The last row would leave a suspended relay's pieces to the final fetch. [The sweep](../links.md#stress-sweeps) has new seeds.

**Tests** in xorcast-planner: `pieces_that_reach_a_relay_after_its_replacement_are_broadcast` and `relay_has_the_usual_time_of_a_grant_even_at_the_deadline`.
