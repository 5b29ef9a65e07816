# A phone whose opt-out is still in the network gets orders

State: open

An independent model tester (request record) cut or delayed a phone's uplink just before its opt-out. The phone got orders for up to
1 s, and transmitted nothing.

**Cause.** The planner orders any phone whose 5 s lease runs. No planner can know of an opt-out that has not reached it, so the only bound
on such orders is the age of the phone's last confirmation. A confirmation is at least one round trip old when it arrives.

**Attempt: a confirmation at most 0.25 s old.** The lease was set to 0.25 s, with renewals about every 0.125 s. Simulated reference venue,
2 cells, seed 8801, one run each:

| Control round trip | Served with 5 s | Served with 0.25 s |
| --- | --- | --- |
| 40 ms | 85.7% | 85.7% |
| 150 ms | 84.9% | 83.7% |
| 300 ms | 83.3% | 7.1%, none of it coded |

Above a round trip of 0.25 s no phone can ever be ordered, so a delay that starts after the admissions would leave accepted requests to an
origin that has not booked them. Renewals also become about 30 times as frequent, by arithmetic 220,000 a second for 28,000 sharers. The
simulator charges no CPU time for them, and replicas are already short of it. The attempt was not kept.

**Left to try.** A lease of one measured round trip plus 0.25 s, renewed at that rate only for a small set of current senders. It would
shorten the bound from 5 s without refusing a slow venue.

**Test.** `phone_with_a_cut_uplink_gets_no_order_250_ms_after_its_opt_out` in xorcast-control is expected to fail.
