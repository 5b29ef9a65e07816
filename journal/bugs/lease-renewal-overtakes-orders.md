# Sharers with slow reads kept their leases, and made healthy phones' requests late

State: fixed

An independent model tester (core) found this regression of [the read-ahead](slow-reads-stop-coded-delivery.md). With 90 ms per read on 6 of 12 sharers,
3 of the other 6 phones' requests took 21 to 26 s. Before the read-ahead, they took 3.2 s.

**Cause.** `RequestLease` bypassed the queue of orders, so a sender that the planner had suspended as silent regained its lease at once, and got further orders.
The queued orders used up the requesters' airtime allowances.

**Fix.** A lease request passes through the same queue, so the phone answers it after the earlier orders, as it did before the read-ahead.

**Cost.** One more task wake-up per lease request. A request still bypasses a full queue.

**Test.** `lease_request_is_queued_behind_an_order_with_slow_reads` in xorcast-phone.
On real processes, the slowest request took 22.3 s without the fix, and 3.1 s in two runs with it. The read-ahead's own case took 12.2 s.
The bug has shown only on FUSE; on ext4 over a slow device, the tester's slowest request took 9.0 s.
