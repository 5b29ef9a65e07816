# A fill moves the lease without recording a failover

State: open

An independent model tester (takeovers) found this regression of d3bbcb7, which lets fills move the lease.

**Symptom.** Eight phones that do not share are cut from origin 0 in `live`, and their fills move the lease to origin 1. While their apps are suspended, `config move origin 1` commits, and origin 1 exits. Ten later accepted requests hang while the moved origin is not started.

**Cause.** `Redirector::record_fetch` sets `failed_over_at` only for a key with a last piece, which a fill lacks. Later fetches find that origin 1 holds the lease, so they record nothing either.

**Attempts.** None, for lack of time. A fix must distinguish a phone's fill from an editor's download.

**Test.** `fill_that_moves_the_lease_records_a_failover` (origin-core), expected to fail.
