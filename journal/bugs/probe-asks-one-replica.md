# The probe of the origins asks only the phones of one replica

State: fixed

An independent model tester (restore) found this gap in [the probe](move-trusts-untried-origin.md). With `replicas_per_phone = 2`, a cell was cut from origin 1 and not connected to replica 0.
`config move origin 0` succeeded in `live`, and 8 accepted requests never completed.

**Cause.** The replica that handled the command sampled its own connections.

**Fix.** It also asks every other running replica to probe a sample, with `GET /v1/origin-probes/{moved_index}`.

**Cost.** Up to 32 phones per replica connect, instead of 32 in all.

**Limit.** A replica that does not answer counts as having no phones.

**Test.** `operations::moves::move_of_an_origin_asks_the_phones_of_every_replica` failed without the fix.
