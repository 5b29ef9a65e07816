# Placement traffic in the burst

## Problem

With 100,000 phones, fills, assignments, withdrawals and placement reports were 20 messages per request, and 43 in the first 10 s. [commit-groups.md](commit-groups.md) and
[snapshot-transfers.md](snapshot-transfers.md) have the other work that ran at the peak.

I expected a trade: defer the catching up of resumed apps, and lose some highlights. There is none, because **a busy cell broadcasts nothing**. A resumed app read the assignments and polls that had waited
in its socket since the first half, when its cell was idle. It answered them, withdrew pieces to make room, asked for the permission until it had it, evicted them, and reported that. It stored nothing.

## Change

For 3 s after a suspension, a phone ignores polls and sends no demand. That covers the old messages, a new connection and a new assignment. It then sends one demand, and repeats it every 40 s until it is polled.
The planner polls when the cell is idle, and only that makes a phone withdraw pieces. So the planner's existing rule is the one place that defers, and no message has changed.
Takedowns, reports and enrolments do not wait.

The simulator also counted demands to the standbys, and their answers, which the library's driver had always dropped. The state machine now addresses the planner itself, so **part of the simulated gain was never real**.

Two simulated `crowd` cells (seed 4101), in the burst's first 45 s, with 587 requests:

| | Demands; standbys' answers | Answers to polls | Withdrawals and their answers | Reports and theirs | Per request |
| --- | --- | --- | --- | --- | --- |
| Before | 6,738; 3,442 | 2,113 | 2,229 | 664 | 26 |
| After | 1,326; 56 | 33 | 320 | 370 | 3.6 |

What remains in the first 10 s is the end of the last highlight's placement. The simulator keeps a suspended phone's connections, so it lacks the announcements and the assignment that follow a reconnection.

**On real processes the gain is much smaller.** One cell of 1,000 phones (seed 4130, debug assertions, one run each) had these messages per request in the first 45 s. The later build also has other changes to progress reports and to the log.

| | Fills | Withdrawals, permissions | Reports and their answers | Assignments and their requests | Sum | The sum in the first 10 s | Announcements | Served |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 3.3 | 1.4 | 1.4 | 1.2 | 7.3 | 13.5 | 1.8 | 62.9% |
| After | 2.8 | 1.0 | 1.1 | 1.2 | 6.2 | 13.8 | 1.8 | 61.9% |

Committed withdrawals fell from 17 to 1, and neither run broke a promise. A real replica closes a suspended phone's connections, so probably few old polls reach it. The first 10 s are the end of the last highlight,
whose running phones still evict and report; that is not deferred. A run of 100 real cells before the change had a sum of 11.0, of which 3.0 were withdrawals and permissions.

The served share of five cells changed by +0.17 points, with a standard error of 0.19 (seeds 4102 to 4121; from -1.2 to +2.1). The first six seeds had shown -0.22. No run broke a promise.

## Costs

**Playback starts later in the simulator.** Over those 20 seeds, 90.2% instead of 91.5% started within 1 s (standard error 0.4), and the mean p99 rose from 3.08 to 3.35 s (0.10).
The loss is in the requests from 30 to 60 s. I did not find its cause. My guess is that the needless withdrawals had made admission more cautious, so that the cell now carries more originals into that time.
The simulated phones also no longer fill from the origin, where they had fetched 8 MB per run.

A resumed app in an idle cell starts to catch up 3 s later. After a takeover, its demand reaches the new planner within 40 s instead of 10 to 40 s.

## Not built

| Option | Gain per request | Why not |
| --- | --- | --- |
| No announcement of the allocation to a phone that connects in a burst | 3.2 messages, and its demand | The announcement also carries takedowns, and tells a phone that the cluster has lost its report. It needs a further field that says which revisions may wait |
| The report of an acceptance together with that of the outcome | 1.7 | The dashboard would show a burst 15 s late, and miss the apps that are killed |
| Withdrawals only after the first frame | The same as the change | It leaves the answers, and a highlight's own delivery has such frames |
