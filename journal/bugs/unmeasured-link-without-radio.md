# A phone without a radio is accepted before its link is measured

State: open

The stress preset `random-links` and a simulation without a bus show it. A phone measures its link only while it fetches, and it fetches only under a grant or an acceptance.
Its first request is therefore decided without its rate.

- Without a radio or with peering off, admission takes an unmeasured link as sufficient. A slow phone is late once, and is then refused or gets the low rendition for two minutes.
- On a radio, an unmeasured link counts as the cell's lowest decile, and as unlimited while the cell has no measurement. That can make a slower phone late in a cell that has lost its bus,
  and can refuse a fast phone that the bus cannot serve.

**Rejected.** Counting on no unmeasured link refused every request that exceeds a slow bus: three tests of the simulator served nothing. A refused phone fetches nothing, so it would never be measured.

**Probable fix.** Hold such a request for up to about a second, and measure the link with a grant for its first pieces, as a prefetch does. That grant needs a rescue's priority to pass a saturated origin,
and a phone with a round trip above about 0.3 s cannot answer within the decision's timeout. Since [the duplicates](very-slow-link-receives-duplicates.md) are gone, this is the main cause of late requests in the fault check without a radio.

[That probe](../link-probe.md) now exists as a patch, with its measurements.

**Test.** `slow_phone_without_a_radio_is_refused_or_served_in_time` (xorcast-sim) is expected to fail.
