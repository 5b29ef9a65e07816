# The planner kept ordering a clip's only holder, whose frames reached nobody

State: open

An independent model tester (core) cut the radio link of one sharer in each of four cells, just after the other phones had requested a new clip that only it had watched.
Its control connection still worked. Up to 35 of about 60 requests were late, and the origin sent 25 copies. 0.3.0 does the same.

**Cause.** Loss was measured per receiver, never per sender. The holder renewed its lease, so the clip had no shortfall and nothing was relayed. Every requester soon
seemed to be out of range, and fetched its own copy, whereas admission had booked one relayed copy per cell.

**Partial fix.** If most of a clip's requesters, and at least two, have heard none of 48 consecutive transmissions of a phone that offers the clip, the planner treats that phone as crashed
for [1 s at first](bug-radio-stall-excludes-holder.md), and discards their loss samples. A cell's last sharer stays. The rule needs no result from the sender's radio, which on multicast reports lost frames as sent.

| The tester's script, one run each | Late | Longest wait | Origin copies |
| --- | --- | --- | --- |
| Bus: before; after | 32; 0 | 23.2; 8.1 s | 26.4; 8.7 |
| Multicast: before; after | 35; 0 | 22.0; 7.2 s | 25.1; 6.1 |

**Also tried.** Keeping the samples: the test's cell needed 2.2 to 3.1 copies instead of 1.2.

**Cost.** A stall of the whole radio looks the same, so the origin then replaces the holder for a moment. The table predates the short exclusions.

**Not covered,** and not tried: an unheard relay, or an unheard holder that alternates with another one.

**Test** in xorcast-planner: `requesters_that_do_not_hear_the_only_holder_share_a_relayed_copy`. Without the fix, 8 of its 20 requests are in time.

**Still open.** The first exclusions lasted 20 s, which fixed the tester's script but excluded healthy holders after a radio stall. With exclusions of 1 s that double,
an independent model tester (takeovers) saw the script fail again in 2 of 3 runs: 4, 0 and 8 late requests, and 25.1, 10.8 and 25.3 origin copies. The test above still passes.
`unheard_holder_makes_no_request_late_after_its_exclusions_end` has one cell of the script's venue, shows the failure, and is marked as expected to fail.

**Cause of the remainder.** Each time the holder returns, its unheard transmissions are charged to every requester's airtime allowance. A request without allowance leaves the bus and fetches its own copy.

**Attempts, none merged,** on 96 mock cells (12 settings, 8 seeds), about half of which have a late request:

- Resetting the cell's delivery ratio at each exclusion does not help.
- Refunding the holder's latest run of transmissions at each exclusion leaves no request late. But two misreporting phones could then exceed the documented limit on airtime.
- Refunding only the other requesters' shares of that run keeps the limit on their sum, and leaves late requests in 3 cells.
- Refunding the other requesters' shares of all past transmissions passes the script in 3 of 3 runs (11.2 to 13.7 origin copies), and the radio stall script too. The new test still fails with it.
