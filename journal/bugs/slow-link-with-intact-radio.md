# A request on a slow link is late although its radio is intact

State: open

Such a link cannot replace the bus and the relays in a request's last seconds, so any delay of theirs makes it late. [One cause](replaced-relays-overload-origin.md) is removed.

| Seed | Link | Late | Trace |
| --- | --- | --- | --- |
| `random-links` 17001299 | 4.8 Mbit/s | 2 s, and 16 s before that fix | A republished clip that only relays fetch. After a stall of the radio, the venue needs up to 1.9 times the origin's cap. Some rescues are granted again within 0.5 s, for an unknown reason |
| `random-links` 17001050 | 0.17 Mbit/s | 27 s before that fix | Nearly all pieces seem to have one holder. The phone's delivery ratio falls to a third, and its checks of that sender wait on its own link |
| `random-unplaced` 17002010 | 2 Mbit/s | 1.4 s | Likewise one holder. The bus sends nothing of the last segment for 11 s, and then stops at its last 23 pieces |
| `random-mixed` 17004005 | 1.4 to 6 Mbit/s | Three plays, one by 17 s at one segment | The cell has four or five sharers, which relay about 30 pieces a second for that play. Admission does not add up the relays' links |

A lying holder would explain the second and third, but that was not confirmed.

**Test.** `request_on_a_slow_link_with_an_intact_radio_is_served_in_time_*` (xorcast-sim) have the first three seeds. 17001050 is no longer late, and the other two are expected to fail.
