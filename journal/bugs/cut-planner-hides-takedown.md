# Phones missed a takedown while their planner was cut off from them

State: fixed

Found by a model tester. During a match, `taken_down` took 13 to 25 s instead of 4, although the phones were connected to the other two replicas.

**Cause.** The standbys left the announcement to the planner, and nothing confirmed its delivery.

**Fix.** Every replica announces every change of the listing to its phones. Allocations are still the planner's. Announcing only takedowns would have left publications late, and a delay before the standbys' announcement saves no packet.

**Cost.** Per change during a match, each phone gets two more messages and acknowledges them. By arithmetic, a highlight takes about 30 packets per phone instead of the 26 in [highlight-messages.md](../highlight-messages.md); it was not measured again.

**Tests.** `catalog_feed::standby_announces_a_takedown_during_a_match` (coordinator).
