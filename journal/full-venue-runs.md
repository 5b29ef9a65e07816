# 40,000 processes with a power loss

docs/performance.md has the setup. These are all runs of this design. Release 0.2.0 served 57% where its simulator served 67%, refused
15%, and had 7 late requests.

| Run | Replica cores | Served | Played | Startup p99 | Cells taken from a running replica | Check |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 | 67.9% | 100% | 1.26 s | 0 | pass |
| 2 | 4 | 68.0% | 100% | 1.26 s | 0 | pass |
| 3 | 4 | 67.9% | 100% | 1.20 s | 0 | pass |
| 4 | 2; the other two were set offline | 37.1% | 72.5% | 8.7 s | 72 | promise 4 fails |
| 5 | 2 | 10.3% | 22.6% | 16.3 s | 187 | promises 2 (484 late) and 4 (47 orders, 1 sender) fail |
| 6 | 4 | 57.4% | 94.6% | 6.6 s | 0 | promise 4 fails: 1 order, before the stalled phone had confirmed its opt-out |
| 7 | 2 | 9.2% | 22.3% | 5.1 s | 280 | promises 2 (1,886 late) and 4 (7 orders) fail |
| 8 | 2 | ended at 65 s | | | 0 on the two replicas examined | not run |
| 9 | 2; the other two offline | 35.7% | 99.5% | 2.8 s | 0 | promise 4 fails: 1 order |
| 10 | 4 | 68.7% | 100% | 1.49 s | none in four replicas' logs | none late; promise 4 passes on four replicas' records |
| 11 | 4 | 65.7% | 100% | 2.75 s | 0 | promise 4 fails: 1 order |
| 12 | 4 | 68.0% | 100% | 2.16 s | 0 | pass |

Runs 9 to 12 have all changes of [overloaded-replica.md](overloaded-replica.md), and 10 to 12 also the limit of 512 handshakes. Their
simulator serves 71.3% without a fault. They precede the search by senders and the allocation by prices. In run 10 the power loss came at about 75 s by mistake, and that replica's records were lost.

In runs 9 and 11 the order came 0.37 and 0.32 s after the workload's opt-out, which the phone confirmed only after 0.36 and 0.52 s: its
host's 1,000 processes waited for a core. The check was not loosened.

**The gap is not closed, and startup is slower than in runs 1 to 3.** Origin 0 is the limit. It is 85% busy with the phones' signature
handshakes, and still ran out of files for a time in each run, because the relays' fetch connections are not limited. The highlights were
placed to 54 to 100% of the simulator's level, and the last one hardly at all. Phones whose fetches fail there move on to the standby origins,
which is the likely cause of the slow starts; that was not isolated. Next: verify several clips with one request or at a standby, close a
relay's connection after its grant, and return to the origin that served last.

Runs 5 to 8 were diagnoses, with a fixed replica losing power, which was not always the leader. Runs 5 to 7 used a build without link-time
optimization. Their machines of 2 cores lost another fifth to their host, so they were smaller than those of run 4.

| Run | Code | Finding |
| --- | --- | --- |
| 5 | That of run 4, and the prior's fix | Assignments saturate the replicas from the first highlight on ([overloaded-replica.md](overloaded-replica.md)) |
| 6 | Short assignments, `EndLease`, the pause, fills that start at origin 0 | Origin 0 runs out of files ([real-cell-gap.md](real-cell-gap.md)); followers' commits wait for the state's lock |
| 7 | Those two fixed | Five highlights are placed as in the simulator. At 5 s, planners begin to discard themselves |
| 8 | Planners stay; inputs in time slices | No takeover storm. But rounds waited for whole batches of admissions from 5 to 10 s, so the backlog had nearly every request refused until 25 s |

Runs 1 and 2 precede the rule for an overloaded origin and the faster search, and all four precede the fix of the delivery ratio's prior
([schedule.md](schedule.md)).

## The gap to the simulator in runs 1 to 3

The simulator serves 70.6% with and without the leader's crash, so the gap is 2.6 to 2.7 points, and the goal was 2. The coded share is
42% against 50%. The replicas' threads waited for a core about as long as they ran, which lowers the search effort. That guess was
wrong: the highlights were only half placed ([real-cell-gap.md](real-cell-gap.md)).

## Two cores

The replicas' machines reach 99% CPU at the start of the burst, before the fault, and take cells from each other from 2 s on. Shedding
keeps every deadline (longest wait 19.5 s). But 54 orders went to phones that had opted out. The latest order came 3.4 s after its
opt-out, which is within the lease, and 10 followed a late replay or a host's stall. That was run 4; the goal
is no broken promise and 90% played.
