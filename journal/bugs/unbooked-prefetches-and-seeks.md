# A phone's prefetches and seeks make its accepted request late

State: open

A model tester found both on slow links without any fault. Prefetches and a player's seek share the phone's link with its accepted requests, and no admission has booked them.
Handshakes are likewise charged to the origins' cap only after they have left.

**Left to try.** One owner of the phone's downlink, through which prefetches, seeks, posters and [fills](own-fill-delays-request.md) pass.

**Test.** None yet; only the tester's scripts show it.
