# A sharer that returned from a suspension transmitted after `peering off`

State: fixed

An independent model tester (core) suspended 10 of 20 sharers for 25 s during a delivery, and turned peering off. They sent 50 to 100 frames in all, 21 s after the last request had ended.
Each of them had consented. b5d7297 does the same.

**Cause.** An order had no expiry, so the phone executed those that had waited in its socket.

**Fix.** Every order has the planner's time, and expires after 5 s, like a lease. The phone extrapolates a lower bound on that clock from the planner's earlier messages.
A wrong estimate, as after the planner's clock has stopped, corrects itself: an order beyond every timely lease proves a new round trip.
On real processes, the resumed sharers send no frame instead of 146, and serve the next request after `peering on`.

**Rejected.** Counting the phone's own lease from its last answer: it also answers the lease requests that have waited, and can read them before the orders.
An expiry of 1 s: slow storage and starved planners delay useful orders by more. An order can therefore [still be executed up to 5 s after it was sent](short-suspension-outlasts-peering.md).

**Cost.** 8 bytes per order, in protocol version 4.

**Tests.** `order_that_has_waited_in_the_socket_during_a_suspension_is_declined` and `lease_request_after_a_suspension_does_not_validate_earlier_orders` in xorcast-phone-core
failed without the fix.
