# A takeover over 10 s after a suspended request's deadline reserved nothing for it

State: fixed

A model developer reproduced this lead in a test, not on real processes. Phones were suspended 15 s into their requests, and their planner failed 16 s later.
The cell's booked rate fell from 6.1 MB/s to 0.

**Cause.** The state expires a request 10 to 20 s after its deadline, but a reservation can last until 30 s after it. A successor read only open requests.

**Fix.** It also reads the expired requests of the last 30 s whose phones have a ticket for the cell. [The ledger bounds them](restart-releases-suspended-requests.md).

**Limit.** An expired request has no record of its cell, so that of a phone outside its ticket's cell is found only if the phone also has an open one.

**Test.** `reservation_outlasts_a_takeover_after_the_expiry_of_the_requests` in xorcast-control, seen failing without the fix.
