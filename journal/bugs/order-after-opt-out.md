# A phone whose opt-out is still in the network gets orders

State: limit. It is the limit of [promise 4](../../docs/guarantees.md#the-five-promises).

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

**Attempt: every order asks for a confirmation.** A sender that had not answered within the measured round trip and 0.1 s got no further order. One run of each on real
processes, with 4 opt-outs behind a cut uplink and requests 0.5 s later:

| | Opt-outs with orders | Orders | Latest order | Frames | Renewals in the simulated venue |
| --- | --- | --- | --- | --- | --- |
| Without | 4 | 17 | 0.84 s | 0 | 47,541 |
| With | 4 | 14 | 0.64 s | 0 | 221,434 |

The served share stayed the same. Sampled orders already find a silent sender, and the first order can still follow the opt-out by the whole lease. The attempt was not kept.

**What no fix can reach.** Take two runs in which a phone confirms its consent, and in one of which it opts out just afterwards. The planner has the same input in both until the opt-out
can arrive, and for ever if a cut of the uplink follows in both. Any order that it bases on that confirmation is thus sent in both, at least one uplink delay after the opt-out.
So no planner that orders at all avoids every such order, and with an uplink delay above 0.25 s none keeps the test's bound. The phone's own check is what prevents the transmission.

**What a fix could reach.** The time between that delay and 5 s, by asking before each order. The XOR search chooses among all sharers, so that needs the first attempt's renewals,
or a small set of current senders and fewer XORs. The latter was not tried.

**Test.** `phone_with_a_cut_uplink_gets_no_order_250_ms_after_its_opt_out` in xorcast-control is expected to fail.
