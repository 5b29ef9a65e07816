# A move stopped the only origin that phones reached

State: fixed

An independent model tester (operator) cut the phones from origin 0, and moved origin 1 during a match. 25 of 60 accepted requests were late, and `status` had shown no problem.

**Cause.** Any ready origin that reported to a replica counted as a replacement.

**Fix.** An origin reports when a phone last reached it, and when one last failed over to it. An origin that no phone has reached since such a failover is no replacement, and
`status` names it. In `live`, moves and restarts wait; in other phases, they need a time without open requests.

**Rejected.** The holder's `is_needed` lasts beyond the fault, so it would block changes after an ordinary failover.

**Cost.** After a repair, a change in `live` waits until a phone tries that origin, or the operator restarts it. [Other cases remain](move-trusts-untried-origin.md).

**Tests.** `origin_that_no_phone_has_reached_since_a_failover_is_no_replacement` (xorcast-net) and
`failover_is_later_than_the_last_contact_only_of_an_origin_that_phones_cannot_reach` (xorcast-origin-core). The tester's script passes with and without its trigger.
