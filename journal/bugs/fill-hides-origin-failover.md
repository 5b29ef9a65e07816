# A fill moves the lease without recording a failover

State: fixed

An independent model tester (takeovers) found this regression of d3bbcb7, which lets fills move the lease.

**Symptom.** Eight phones that do not share are cut from origin 0 in `live`, and their fills move the lease to origin 1. While their apps are suspended, `config move origin 1` commits, and origin 1 exits. Ten later accepted requests hang while the moved origin is not started.

**Cause.** `Redirector::record_fetch` set `failed_over_at` only for a key with a last piece, which a fill lacks. Later fetches found that origin 1 held the lease, so they recorded nothing either.

**Fix.** An origin also reports the last contact and the last failover of a phone's capped fill. An editor's download counts as neither. A later fill or fetch at the other origin cancels a fill's failover.

**Rejected.** One record for both would let a fill cancel the failover of a fetch, although they use different ports.

**Cost.** A fill's failover delays moves and restarts [as a fetch's does](move-stops-reached-origin.md).

**Tests.** `fill_that_moves_the_lease_records_a_failover` (origin-core) and the system test `origin_to_which_only_a_fill_has_failed_over_does_not_move` failed without the fix.

**Since then.** With [shares of the cap](../origin-cap.md#shares-instead-of-one-lease), no phone returns to an origin to move a lease, so that evidence and its test are gone.
Changes in `live` no longer depend on it.
