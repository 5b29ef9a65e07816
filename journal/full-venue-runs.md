# 40,000 processes with a power loss

docs/performance.md has the setup. These are all runs of this design. Release 0.2.0 served 57% where its simulator served 67%, refused
15%, and had 7 late requests.

| Run | Replica cores | Served | Played | Startup p99 | Cells taken from a running replica | Check |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 | 67.9% | 100% | 1.26 s | 0 | pass |
| 2 | 4 | 68.0% | 100% | 1.26 s | 0 | pass |
| 3 | 4 | 67.9% | 100% | 1.20 s | 0 | pass |
| 4 | 2; the other two were set offline | 37.1% | 72.5% | 8.7 s | 72 | promise 4 fails |

Runs 1 and 2 precede the rule for an overloaded origin and the faster search, and all four precede the fix of the delivery ratio's prior
([schedule.md](schedule.md)).

## The gap to the simulator

The simulator serves 70.6% with and without the leader's crash, so the gap is 2.6 to 2.7 points, and the goal was 2. The coded share is
42% against 50%. The replicas' threads waited for a core about as long as they ran, which lowers the search effort. That is the likely
cause; it was not isolated.

## Two cores

The replicas' machines reach 99% CPU at the start of the burst, before the fault, and take cells from each other from 2 s on. Shedding
keeps every deadline (longest wait 19.5 s). But 54 orders went to phones that had opted out. The latest order came 3.4 s after its
opt-out, which is within the lease, and 10 followed a late replay or a host's stall. Probably the opt-out waited behind other input. The goal
was no broken promise and 90% played. Next: handle consent before all other input, and plan no round while input is that old.
