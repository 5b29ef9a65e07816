# A long play on a slow link is late after its cell's fault

State: open. One of three plays remains.

**Found by** a [sweep](../streaming.md) of `random-unplaced` with plays and lower playback rates. Its venues 930071 and 930179 had about 50 late requests and plays. All but three had lost their radio on a link that could not carry the remainder.

**Probable cause of two.** The bus's overflow went to the link by segment. A link of 0.4 to 1.8 Mbit/s thus fetched later segments, or pieces that the bus had since delivered, while an earlier segment was left to a bus that then failed.
`random-links` 16000197 and 17000184 had the same pattern.

**Fix.** A link that the overflow saturates is first offered its phone's earlier deadlines. With [the relays' fix](replaced-relays-overload-origin.md), these four plays are on time or excused. Single seeds are chaotic, so [the sweep](../links.md#stress-sweeps) is the better evidence.

**Rejected**, each alone on eight failing seeds:

| Change | Result |
| --- | --- |
| First grants of 3 pieces instead of 8 on an unmeasured link, which they can occupy for 10 s | Five seeds passed, but with other admissions, and the smooth share of two fell from 14 to 10% and from 10 to 5% |
| Offering a sufficient link its last 3 s of work when late work displaces it from the bus | No change |

**Remainder.** In 930179, a phone on 7.4 Mbit/s has two plays whose segments are due within a second. Its cell has had no sharer for over 10 s, and the bus spends the next 20 s on other phones' late work.
The schedule counts on the bus for the first play's last 18 pieces, so the link is busy with the second play when the final fetch starts.

**Tests.** `saturated_link_is_offered_the_earlier_deadlines_of_its_phone_first` (xorcast-planner). `long_plays_catch_up_after_a_fault_of_their_cell` (xorcast-sim) is expected to fail.
