# An idle phone's CPU time

**Problem.** By `scripts/measure-control-plane`, idle phones took 48% more CPU time with 0.5.0 than with 0.4.0, and the echoes added 8%.

**Cause.** `strace` of an idle sharer in a match shows three periodic jobs, each with its own timer. Tokio's timer wheel wakes the thread at every level that a timer passes: twice for 2 s, and three times for 10 s.

| Job | Since | Wakeups a second |
| --- | --- | --- |
| The poll of the clock, every 2 s, which finds a suspension | 0.5.0 | 1.0, which is the whole increase |
| The periodic `Status`, every 10 s | 0.4.0 | 0.4, and 0.2 more for the echo's reply |
| The poll of the data directory, every 10 s | 0.4.0 | 0.4. It also starts a thread, whose end trims the heap |

| Option | Verdict |
| --- | --- |
| Poll the clock every 10 s | A request after a shorter suspension would wait for a dead connection. Not built |
| A thread that only sleeps | One wakeup too, but each probe would wake the runtime as well. Not built |
| **One timerfd for all three jobs** | One wakeup per poll, and one more open file. Other systems keep Tokio's timer |

30 idle phones of each build for 60 s, side by side on four cores of a busy machine. The cells list all runs.

| Build | Wakeups a second | CPU µs/s |
| --- | --- | --- |
| 0.4.0, release | 0.78, 0.79 | 125, 111 |
| 0.5.0, release | 1.79, 1.81 | 127, 113 |
| With echoes, release | 2.04, 2.02 | 147, 132 |
| With echoes, development | 2.04, 2.05, 2.03 | 196, 183, 202 |
| With one timer and [rarer probes](connection-liveness.md), development | 0.91, 0.96, 0.99 | 158, 166, 171 |

Only the last of those runs has a standby's echo in each period. The timer and the probes were not measured separately.

**30 phones do not show the 48%**, although they show the wakeups. With 1,000 phones, one run each of the development builds, the line `idle` fell from 196 to 147 ms/s, and from 2,081 to 918 wakeups a second.
Probably a wakeup costs more there because the processor's caches are cold. A release build was not compared with 0.4.0, so it is not shown that the whole increase is gone.

**What remains.** The directory's poll makes most of an idle phone's system calls. A lasting thread would avoid them, but nothing would then trim an idle phone's heap.
A phone whose replica is not on loopback also polls its route every 0.5 s, as 0.4.0 did, still on Tokio's timer. These runs do not include that.
