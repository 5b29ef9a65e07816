# A sharer that was suspended for under 5 s could transmit after `peering off`

State: fixed

This is the remainder of [the same bug after long suspensions](resumed-sharer-transmits-after-peering-off.md), found by reading its fix. If peering and the last accepted request
ended during the suspension, the sharer still executed the orders in its socket. It had consented, but the manual said that no phone transmits then.

**Cause.** An order is valid for 5 s, and the command reported success at its commit. The operator had no way to learn when the radio had fallen silent.

**Fix.** The setting still takes effect at its commit, but the command returns only when no request from before it is open, and every replica's last order is 6.5 s old: its
lease, the longest `DelayedOrder` and a frame's lifetime. Replicas report both ages in their status. One that does not answer counts as having ordered until it was last seen.
`--no-wait` and `PUT /v1/peering` return at the commit.

**Rejected, without an attempt.** A shorter expiry only narrows the interval, and declines useful orders that slow storage or a starved planner has delayed. Declining orders
after a suspension misses the orders that were slow in the network.

**Limit,** [since removed](peering-off-ignores-open-play.md). A request that was accepted with peering used the radio whenever it resumed, also if its suspension has outlasted its record, which ends 10 to 20 s after its deadline.

**Tests.** `peering_off_returns_after_the_last_order_has_expired` (system) and `radio_is_idle_after_the_earlier_requests_and_the_orders_of_every_replica`.
`order_that_has_waited_during_a_short_suspension_expires_with_its_lease` replaces the test that expected the phone to decline a valid order. Two testers' scripts kill the
planner directly after `peering off`, and keep their trigger only with `--no-wait`.
