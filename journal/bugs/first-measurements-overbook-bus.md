# A few fast measurements let a burst overbook the bus

State: open

`random-links` 15002051, without plays, has two requests that are late by about 1 s, on links of 0.25 and 2.1 Mbit/s. Both were accepted 0.6 s into the burst, in a cell that had measured one link, of 137 Mbit/s.
Admission counted on their unmeasured links for what the bus could not carry. A takeover and stalls then used the reserves.

**Partial fix.** Before a cell's first measurement, links count as nothing once a grant is open. With `n` of fewer than ten measurements, the decile is multiplied by `n / 10`. That fixed three of four such seeds.

**Not built.** The square of that factor would send first segments through relays in every small venue. The real fix is that of [a phone without a radio](unmeasured-link-without-radio.md): measure before the decision.
A venue whose first half places a highlight has measured most sharers by halftime.

**Test.** `first_measurements_of_a_cell_make_no_request_late` (xorcast-sim) is expected to fail.
