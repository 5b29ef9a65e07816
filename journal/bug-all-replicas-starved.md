# Accepted requests are late when all replicas suddenly starve

State: open

Found while reproducing [the starvation of one replica](bug-starved-replica-keeps-cells.md), which has the runs. With all three replicas moved onto one core beside
40 busy loops in the middle of a burst, 467 requests were late. New ones were refused, and every request ended.

**Cause.** The requests had been booked on the buses, which transmit only on orders. Ordered transmissions fell from 6,200 to 400 a second, and no takeover
was involved. The origin had booked only the reserve.

**Fix.** None was attempted. Admitting only what the origin alone can serve would cover any shortage, as it would the loss of a majority. Left to try: plain
orders of a second's length from a starved planner, which would move the limit without removing it.

**Test.** crates/xorcast-sim/tests/starved_replicas.rs is expected to fail. It pauses the replicas for nine tenths of each second, because the simulator has no CPU time.
