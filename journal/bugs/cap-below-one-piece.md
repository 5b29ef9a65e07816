# Requests were accepted under a cap that cannot send a piece

State: fixed

An independent model tester (deadline) found it. With `origin_mbit_s = 0.5`, which is less than one piece per second, a request was accepted
and never got a piece. With 1.05, the origin sent half of what admission had counted on.

**Cause.** The cap holds over every second, and a message has whole pieces. Admission treated the cap as divisible.

**Fix.** Admission books at most the whole pieces that fit into 90% of one second's cap. Below one piece it refuses what needs an origin,
as it does for a cap of 0. Dividing a piece among several seconds was not tried: it needs partial messages in the origin and its driver.

A second case, found by reading: the origin added up to a quarter of a chunk for handshakes, so that a piece which nearly filled the cap
never fitted. It now adds at most half of the remaining room.

**Cost.** None from 10 pieces per second on (5.4 Mbit/s with the default geometry).

**Tests**, each seen failing without the fix: `admission_counts_only_the_whole_pieces_that_the_cap_carries_in_a_second` (xorcast-planner)
and `handshakes_leave_room_for_a_piece_that_nearly_fills_the_cap` (xorcast-origin-core).
