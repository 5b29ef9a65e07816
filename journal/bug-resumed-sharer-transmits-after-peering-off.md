# A sharer that returns from a suspension transmits after `peering off`

State: open

An independent model tester (core) suspended 10 of 20 sharers for 25 s during a delivery, and turned peering off. They sent 50 to 100 frames in all, 21 s after the last request had ended.
Each of them had consented. b5d7297 does the same.

**Cause.** An order has no expiry, so the phone executes those that have waited in its socket.

**Left to try.** No fix has been tried. An idle sharer has no timer that would show a suspension, and a pause between orders is normal, so neither tells a stale order from a timely one.
A fix needs the planner's time in every order with an estimate of the clocks' offset, or the kernel's receive times for both transports.

**Test.** `order_that_has_waited_in_the_socket_during_a_suspension_is_declined` in xorcast-phone-core is expected to fail.
