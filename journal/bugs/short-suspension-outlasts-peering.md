# A sharer that is suspended for under 5 s can transmit after `peering off`

State: open

This is the remainder of [bug-resumed-sharer-transmits-after-peering-off](resumed-sharer-transmits-after-peering-off.md), found by reading its fix. If peering and the last accepted request
end during the suspension, the sharer still executes the orders in its socket. It has consented, but the manual says that no phone transmits then. Only a test shows it.

**Cause.** An order is valid for 5 s, and nothing cancels it.

**Rejected, without an attempt.** A shorter expiry only narrows the interval, and declines useful orders that slow storage or a starved planner has delayed.

**Left to try.** After a suspension, declining orders until a round trip with the planner has ended. An idle sharer has no timer that would reveal a short suspension.

**Test.** `sharing::order_that_has_waited_during_a_short_suspension_is_declined` in xorcast-phone-core is expected to fail.
