# Accepted requests are late when all replicas suddenly starve

State: limit. The [envelope](../../docs/guarantees.md#the-fault-envelope) states it, and the systemd unit gives the replica the highest CPU weight.

Found while reproducing [the starvation of one replica](starved-replica-keeps-cells.md), which has the runs. With all three replicas moved onto one core beside
40 busy loops in the middle of a burst, 467 requests were late. New ones were refused, and every request ended.

**Cause.** The requests had been booked on the buses, which transmit only on orders. Ordered transmissions fell from 6,200 to 400 a second, and no takeover
was involved. The origin had booked only the reserve.

**Partial fix.** After two stalls of over 0.3 s within 3 s, a planner orders up to 1 s ahead with `DelayedOrder`. Senders hold each order until its time, so the bus's rate is
unchanged, and check consent, cell and epoch again then. Late requests on real processes, with 6 cells of 120 phones and a fault of 25 s on a busy machine, one figure per run:

| All replicas | Before | After |
| --- | --- | --- |
| Stopped for 0.9 s of each second | 102 | 0 |
| On one core beside 40 busy loops | 0 | 0 |
| On one core beside 100 busy loops | 160, 34, 116 | 88, 88, 43, 82 |

Every other check passed, also in the runs with 60 opt-outs during the fault.

**Cost.** A new message. While a planner orders ahead, a new request gets the bus up to 1 s later. The run with 40 loops served 21.9% instead of 23.6%. A full venue was not run.

**Not used.** Planning the whole second in one call and queueing it at the radio, with the bus's measurement off. One run with 100 loops had 12 late requests. But it reads no opt-out
between its rounds, and exceeds the rate of a multicast radio. Within the radio's frame lifetime of 0.5 s, it left 13 of the simulator's 53 late requests.

**Open.** Stalls of more than about a second, and a shortage that leaves too little CPU for the rounds themselves. The runs with 100 loops show no clear gain. Only admitting what
the origin alone can serve would cover any shortage. Left to try: one long plain round, which needs less CPU than twenty short ones.

**Tests** in crates/xorcast-sim/tests/starved_replicas.rs, which pause the replicas because the simulator has no CPU time. `sudden_starvation_of_every_replica_makes_no_request_late`
has 53 late requests without the fix. `starvation_with_stalls_of_several_seconds_makes_no_request_late` is expected to fail.
