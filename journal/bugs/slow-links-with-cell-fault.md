# On unequal links, a cell's fault can make requests late

State: open. The causes below are removed, and a remainder is rare.

`random-links` failed 7 of the 150 seeds from 15000000, and 23 of the next 300. These were beyond the requests whose own link could not carry their remainder, which the envelope excludes.

**Causes in the product.**

| Cause | Fix |
| --- | --- |
| Rescues were issued and served in deadline order, so a slow link with a later deadline stayed idle for up to 3 s, which it cannot make up | Work that its link limits bypasses the cell's pace, and the origin orders it by its deadline less the link's time |
| One grant filled the window, so the link idled for two round trips after each: 15% at 30 ms | Two grants of half a window |
| A phone's later request took the window of its earlier one | All direct work of such a phone counts as limited by the link |
| An unmeasured link got a whole remainder, and a takeover discarded what was in transit | After the loss of a radio, it gets 8 pieces, at once |
| A window had one second's pieces, which is less than half of the needed rate at a round trip of 1 s | It lasts two round trips |
| No bus time was kept for a stall of the radio, although no slow link can make up for it | Admission tests the links with that stall |
| A relay's fetch that ended after its own request counted as that request's origin bytes (`link_over_cap`, 4 of 300 seeds) | They are cache bytes |

**Causes in the checker.** These explain most of the seeds, and no request is earlier for their correction.

- Suspended apps counted as sharers, so a cell without one running sharer had not lost its radio.
- The origin's bytes counted as an upper bound of the remainder, which holds only if the radio delivers nothing. After a partial loss, the bound is now the unreadable part. That is loose for a clip that is readable only at its end; an exact remainder needs a new record.
- The link's time included its handshake and its phone's pauses.

**Result.** [links.md](../links.md#stress-sweeps) has the sweeps.

**Remainder.** Since the preset has plays, 3 of the 120 seeds from 15004000 each have one late tap that the checker does not attribute to its link. In 15004114, a request with a round trip of 2 s is late by 0.3 s.
The two plays, in 15004005 and 15004115, were not traced. [Another cause](first-measurements-overbook-bus.md) needs no fault of the cell.

**Tests** in xorcast-sim. `fault_of_a_cell_makes_no_request_late_on_unequal_links` has four of the first seeds. `fault_of_a_cell_makes_no_tap_late_on_a_link_that_barely_suffices` is expected to fail.
