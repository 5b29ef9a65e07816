# After `peering off`, a takeover made most accepted requests late

State: fixed

Two independent model testers (operator, deadline) found it. After `peering off`, a replica's crash or shutdown, or a permitted
`config set`, made 22 of 30 or 32 of 48 accepted requests late, by up to a minute.

**Cause.** A planner gave no airtime to any request that it inserted while peering was off, also to a resumed one that had been
admitted on the radio's capacity. The whole backlog moved to an origin that had not been booked for it.

**A second case,** found by reading and then reproduced in the planner's mock cell: turning peering off also removed the reserves for a
cell outage and for moves. New requests took that capacity, and a later loss of the radio needed 325% of the cap and made requests late.

**Fix.** The signed acceptance records whether peering was on at the admission, and every planner honors that. The envelope no longer
depends on the switch; requests without airtime add nothing to its reserves.

**Cost.** One byte in `Acceptance` (protocol version 4). For one deadline after `peering off`, the origin admits fewer new requests.

**Tests**, each seen failing without its fix: `resumed_request_uses_the_radio_exactly_if_it_was_admitted_with_peering` (xorcast-control)
and `outage_reserve_of_accepted_requests_outlasts_peering` (xorcast-planner).
