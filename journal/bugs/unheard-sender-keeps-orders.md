# The planner kept ordering a clip's only holder, whose frames reached nobody

State: fixed

An independent model tester (core) cut the radio link of one sharer in each of four cells, just after the other phones had requested a new clip that only it had watched.
Its control connection still worked. Up to 35 of about 60 requests were late, and the origin sent 25 copies. 0.3.0 does the same.

**Cause.** Loss was measured per receiver, never per sender. The holder renewed its lease, so the clip had no shortfall and nothing was relayed. Every requester soon
seemed to be out of range, and fetched its own copy, whereas admission had booked one relayed copy per cell.

**Fix for holders.** If most of a clip's requesters, and at least two, have heard none of 48 consecutive transmissions of a phone that offers the clip or is its only relay, the planner treats that phone as crashed
for [1 s at first](radio-stall-excludes-holder.md), and discards their loss samples. A cell's last sharer stays. The rule needs no result from the sender's radio, which on multicast reports lost frames as sent.

That rule alone left requests late, as an independent model tester (takeovers) found. A returning holder alternates with the relays, so it rarely had 48 consecutive transmissions again.
It used up every requester's airtime allowance, and a request without allowance fetches its own copy. Two additions correct that:

- The transmissions of a clip's last excluded holder need not be consecutive. They count as unheard while the other senders account for every heard frame, and the phone hears less than half of what `bus_loss` predicts.
- An exclusion leaves each request charged with only its share of each transmission. The shares add up to at least 1, so misreporting phones stay within the sum of their allowances.

| Real processes on the bus, a rebuilt script, 56 requests in 4 cells, 3 runs | Late | Longest wait | Origin copies |
| --- | --- | --- | --- |
| Without the additions | 13 to 26 | 21.5 s | 16.6 to 16.8 |
| With them | 0 | 5.3 s | 3.5 to 4.0 |
| A radio stall of 1.2 s instead, one run without and one with them | 0 | 4.9 to 5.0 s | 1.9 |

Of 576 mock cells (36 settings, 16 seeds), 194 had a late request before, and none after. None has one with a second, healthy holder.

**Also tried.**

- Keeping the samples: the test's cell needed 2.2 to 3.1 copies instead of 1.2.
- Exclusions of 20 s: they excluded healthy holders after a radio stall.
- Resetting the cell's delivery ratio at each exclusion does not help.
- Refunding the holder's whole latest run: two misreporting phones could exceed the documented limit on airtime.
- The refund of shares alone leaves late requests in 1 of 576 mock cells.

**Cost.** A stall of the whole radio looks the same, so the origin then replaces the holder for a moment. In a lasting, unreported outage of the radio, the mock cells take 3% more from the origin.

**Tests** in xorcast-planner, which failed without the fix: `requesters_that_do_not_hear_the_only_holder_share_a_relayed_copy`, `unheard_holder_makes_no_request_late_after_its_exclusions_end` and `unheard_only_relay_makes_no_request_late`.
`receivers_that_cause_exclusions_stay_within_the_sum_of_their_airtime_allowances` keeps the bound.

**One of several relays** kept its grants, because phones report the frames that they hear as one count, not by sender. With two relays, that cost up to 5 origin copies on average,
and made requests late in 2 of 96 mock cells, both at the lowest origin cap. With three or more, none was late. It is now [found by the piece sets](relay-with-slow-radio.md), which was not run on real processes.
`unheard_one_of_two_relays_makes_no_request_late` was the expected failure.
Since relays are chosen by their links, its first 16 seeds pass, so it has 256.
