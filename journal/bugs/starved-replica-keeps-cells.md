# A replica that its machine starved of CPU kept its cells, and their requests were late

State: fixed

An independent model audit suspected it from the journal. It was reproduced on real processes: 20 cells of 120 phones (`--preset reference --cells 20
--cell-size 120 --demand 4 --burst-s 45 --seed 9301`, `run --scale 1000`), with only replicas pinned to one core beside busy loops. No run recorded a stall of the phones.

| Starved replicas | Busy loops | From | Served | Late | Longest wait |
| --- | --- | --- | --- | --- | --- |
| All three | 0, 3, 12 | The start | 45.4, 45.2, 44.9% | 0 | 17.5 s |
| All three | 40 | The start | 10.9% | 0 | 9.6 s |
| All three | 12 | About 20 s | 37.8% | 0 | 17.3 s |
| All three | 40, 120 | About 20 s | 8.8, 6.8% | 467, 520 | 45, 115 s |
| One | 100 | About 20 s | 24.4% | 34 | 33 s |
| One, with the fix, two runs | 100 | About 20 s | 44.6, 45.1% | 0 | 17.8 s |

So a steady shortage refuses, and makes nothing late. A sudden one on all replicas is [another bug](all-replicas-starved.md).

**Cause.** A replica that says that it is overloaded keeps its cells, because takeovers would spread an overload from the venue's own demand. The rule also
protected one whose machine withheld the CPU, and that one took its cells back from healthy peers after each late heartbeat.

**Fix.** Threads that lag behind their own work use a core. If they lag for most of 0.75 s while the process uses less than half of one, and no peer is
overloaded, the replica gives up its cells for 60 s, or until any other replica fails.

The first version returned only when the others were no majority. An independent model tester (core) showed that with five replicas and `replicas_per_phone = 2`,
the successor's crash then left a cell to a replica without its phones. `starved_replica_is_available_as_soon_as_any_other_fails` covers that.

**Cost.** Two takeovers for each of its cells. An idle process is scheduled promptly even on a starved machine, so the replica has to try again to learn
whether the shortage has ended.

**Tests.** `starved_replica_gives_up_its_cells_until_another_fails` in xorcast-control, and the detector's unit test. The runs above are not in CI, because their
busy loops would starve other tests.
