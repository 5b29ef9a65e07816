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

**The checker** was first loosened: after a partial loss it took the whole unreadable part as the remainder. A model's review found that this excused most failures, so it was repaired.

| Rule for the remainder | Failed, of the 100 seeds from 16000000 |
| --- | --- |
| Only the origin's bytes | 10 |
| The origin's bytes by the deadline, and what was missing then (overdue.csv) | 3 |

The first rule is too strict: it blames a link of 0.2 Mbit/s for hundreds of megabits that a returning bus sent after the deadline. It remains for real runs, which have no such record.
A pause of all sharers within the stall tolerance is no loss, and a handshake counts only if it outlasts the detection. The rule allows no inefficiency, so the product must keep such a link busy with useful pieces.

**Further causes**, from traces of the 12 failures among those 3 and 250 further seeds. The first six fixes together removed 10; they were not measured apart.

| Cause | Fix |
| --- | --- |
| A link was given only what the schedule counted on, which is nothing in its last seconds | It is offered the bus's whole overflow |
| A takeover cancelled pieces that were in transit, and the new planner granted them again | A slow link keeps them, and reports them as held |
| After a stall, timeouts ran before the backlog was read, so both origins sent each piece | They wait 20 ms, once |
| 48 pieces that a phone fetched without a planner blocked 0.5 Mbit/s for 25 s | That window lasts a second of the link |
| A probe of 8 pieces took 9 s at 0.2 Mbit/s | It has 3 |
| After the loss of a radio, an unmeasured link still got whole segments as preemptible work | It gets its window |
| Late work that no link carried took the airtime of later requests, whose links stayed idle | They are offered their whole remainder |
| A takeover cancelled the first pieces of a distant, unmeasured link | It keeps them |
| A distant phone's probes expired during its handshake | They last that much longer |
| A phone's later request fetched its shortfall ahead of the earlier one | Relays fetch it, unless the link carries both |
| Suspended apps counted as already lost, so nothing was reserved for a mass opt-out | [The loss applies to running apps](../links.md#the-second-loss-account) |

**Remainder.** About one seed in 200 fails, with one tap. In three traced ones, the product lost little or nothing:

- In 17000161 and 17000375, a phone has three plays, and its link is saturated with the earliest due pieces from the fault on. `check` probably underestimates that remainder: it takes other plays' bytes as due by position instead of by segment, and the cache as spread evenly.
- In 17000076, a request on 0.5 Mbit/s is 0.02 s late after a slowdown of the bus.

A phone with a round trip of 2 s (15004114) needs four round trips to connect and two to report its first measurement, and has 8 pieces on order meanwhile.
Connecting at the acceptance, and letting the phone widen its own window, would remove that. [Another cause](first-measurements-overbook-bus.md) needs no fault of the cell.

**Tests** in xorcast-sim. `fault_of_a_cell_makes_no_request_late_on_unequal_links` and `slow_link_stays_busy_after_a_fault_of_its_cell` have one seed each, and `slow_link_fetches_the_last_pieces_of_a_segment_after_a_fault_of_its_cell` has [16000197](late-long-plays.md).
Six further seeds passed only by an excuse that [the checker](../late-request-excuses.md) no longer has, and now show [the loss of all sharers](loss-of-all-sharers.md). `fault_of_a_cell_makes_no_tap_late_on_a_link_that_barely_suffices_*` are expected to fail.
