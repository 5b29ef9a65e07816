# One phone without the standby origin blocks the move of a crashed replica

State: fixed

An independent model tester (restore) found this regression of [the probe of the origins](move-trusts-untried-origin.md). In `live` under load, with 1 of 8 phones cut from origin 1,
`config move replica 2` waited for the open requests until its timeout.

**Cause.** The probe ran for every change, and treated an origin's brief restart like its exit.

**Fix.** It runs only before the move of a running origin. A change of settings needs an idle cluster only after a failover.

**Cost.** An origin can restart while some phones reach no other. With all 8 phones cut from the standby, a higher cap made none of 40 requests late (one run on real processes).

**Test.** `operations::moves::phone_without_the_standby_origin_does_not_block_the_move_of_a_stopped_replica` failed without the fix.
