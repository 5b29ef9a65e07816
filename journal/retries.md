# Retries after a refusal

## Problem

Fans arrived at twice a real cell's capacity, and retried each refusal for 60 s. The median time to the first byte of the *accepted* requests
rose from 0.16 s to 1.07 s, and to 6.4 s in the worst 10 s. Fans who honoured `retry_after` were admitted as often as those who did not.

Every attempt counted as an arrival. At 60 attempts a second, the [price](price.md)'s forecast runs out of idle phones within seconds,
concludes that the burst ends, and fills the bus to its final target. That explanation is from reading the code; it fits the weaker effect in
the simulated cell of 1,000 phones. Retries also probe the price continuously, so they take each brief dip, at the cost of first attempts.

## Options

One simulated cell at 2.2 times the reference demand, means of three seeds. Half of the fans honour `retry_after`, and half retry after 1 to 2 s.
Workloads have no retries, so [a patch](retries-simulation.patch) skips repeated `request` events until the app would retry.
The real cell has 400 phones and 240 clips, and ran once for each row.

| Option | Simulated: first attempts admitted | First byte p99 | Completions/s | Honouring less ignoring, admitted | Real: first byte p50, p99 | Completions/s | Admitted: honouring, ignoring |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No retries (two seeds) | 60% | 0.33 s | 5.17 | | | | |
| Every attempt is an arrival | 51% | 1.08 s | 5.28 | -4 points | 1.07, 13.1 s | 5.49 | 81%, 81% |
| A: a retry is no arrival | 49% | 0.70 s | 5.24 | -4 | 0.55, 2.2 s | 5.36 | 78%, 79% |
| B: A, and it needs a backlog below the price's lowest target | 58% | 0.36 s | 5.21 | -6 | | | |
| A, and an early retry doubles the wait | 52% | 0.39 s | 5.27 | +4 | | | |
| All three (**chosen**) | 58% | 0.35 s | 5.26 | +4 | 0.18, 0.76 s | 5.31 | 78%, 72% |

The simulated groups are the even and the odd phones, which differ in size, so only the changes of that column count.

Not counting retries was the obvious fix, and it fails alone: the real median stays above 0.5 s. The limit on the backlog does most of the work.

**Costs.** The limit also holds back cheap retries. In the real cell, fans of the second quartile of popularity were admitted within 30 s in
78% of the cases instead of 99%, and completions fell by 3%. Exempting retries far below the price has not been tried.

**The penalty is bounded.** Restarting the wait at every early retry would lock out a fan who keeps tapping. An early retry is treated like
any other while neither the bus nor the origin is busy, so no capacity stays unused for it.

## The first byte follows the planner's CPU

The real cell later had medians of 0.55 and 0.68 s, against 0.20 s before. The guesses were retries and a fuller bus. One run each at f87b6740, with all 406 processes on 4 cores:

| Run | The machine's load average | First byte p50 | Completions/s |
| --- | --- | --- | --- |
| With retries | 15 to 80 | 0.45 s; 0.18 s in the first 10 s | 5.00 |
| Without retries | about 200 | 0.76 s | 3.94 |
| With retries, and the replicas' metrics | not recorded; the same builds were running | 0.67 s | 4.45 |
| Simulated without retries, at the same sizes and rates | | 0.14 s, p99 3.96 s | |

So it needs no retries, and the simulator, whose planner takes no time, does not show it with a full bus. In the third run a round took 20 to 28 ms of CPU time but 65 to 77 ms of
wall time, and ended 135 to 168 ms late on average. There were 6 to 7 rounds a second instead of 20. Such a planner lengthens its rounds to 150 ms and plans them ahead of the bus, and a new request's first frames
wait behind them. In the first run the time to the acceptance rose with the time to the first byte, from 0.06 to 0.17 s.

Longer rounds and planning ahead (baee7b1a, 153a8ec0) came after the earlier measurement, and replaced refusals, which fits its 4.2 completions a second. That attribution was not bisected, and no run had spare cores.
