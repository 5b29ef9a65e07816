# One round of replication for all replicas' batches

## Problem

With 100,000 phones on slow hosts, a commit took 80 to 160 ms, and Raft took 0.2 cores of every replica. On fast hosts it took 16 ms, at 227 entries a second.

Five proposers start a batch every 20 ms each, at arbitrary times. A follower handles one request of the leader at a time, so under load a batch waits for the sync of an earlier one,
then for its own, and the news of its commit can wait for a third. Nearly every entry also costs each replica a request, a transaction and an application of its own.

## Account

`cargo bench -p xorcast --bench commit_load`: five replicas, twelve origins and 100 cells on four cores, with 625 admissions a second and no delivery. The builds have debug assertions.
The data is in memory, and a preloaded library makes each sync sleep. There is no network delay, and **no planner holds the state for long**, so the wait for readers is not measured.

The log of a burst, by command, in kB/s for 100 cells. It is scaled from the first 45 s of two simulated cells (seed 4101).

| | Admissions | Arrivals | Request reports | Closes, loads, reservations | Placement reports | Withdrawals |
| --- | --- | --- | --- | --- | --- | --- |
| Commands per request | 1 | 0.15 | 0.31 | 0.29 | 0.57 | 0.84 |
| kB/s | 280 | 150 | 190 | 30 | 700 | 530 |
| With [the resumed apps' rule](peak-load.md) | 280 | 150 | 190 | 30 | 100 | 0 |

The profile is flat, and its cost follows the number of rounds, not of bytes: the application of commands is a seventh of Raft's threads.

## Change

A busy proposer starts its batches at multiples of 20 ms of its clock. The leader holds an offer until every busy proposer's has arrived, for at most 6 ms. No message has changed,
and an idle proposer starts at once. Commits are then 20 ms apart instead of 4, so a reader of [the inactive copy](state-copies.md) has usually finished.

From 10 to 30 s, with 5,000 enrolled phones. **Each cell is one run**; the followers' figures are their mean.

| Sync; other load | Before: commit at the leader, at a follower; Raft's ms/s at each | After |
| --- | --- | --- |
| 4 ms | 21, 25 ms; 277, 166 | 22, 23 ms; 157, 101 |
| 4 ms; six busy loops | 22, 29 ms; 216, 132 | 21, 23 ms; 102, 70 |
| 15 ms | 41, 53 ms; 129, 71 | 46, 46 ms; 113, 70 |

With 100,000 enrolled phones and 4 ms, two runs each gave 19, 23 ms; 254, 151 and 21, 25 ms; 254, 155 before, and 20, 21 ms; 133, 81 and 22, 23 ms; 163, 103 after.
So the CPU time falls by a third to a half with fast syncs, and not with slow ones, which had already merged the rounds.
A follower's latency falls by 7 to 22%. **The 80 to 160 ms were not reproduced**, and the target of 60 ms on those hosts is not shown.

## Costs

- An offer waits up to 6 ms for a busy proposer that has nothing to send, or whose clock is wrong.
- A round that just exceeds 20 ms takes 40. The leader's own commands lose their head start.

## Rejected

| Option | Why |
| --- | --- |
| A higher priority for the log's thread and the one that applies | Measured with `renice` beside six busy loops: 20.6 instead of 22.6 ms |
| Several batches of a proposer in flight | Not built. It saves up to a third of the latency where a round exceeds 20 ms, but adds rounds, and needs an order across elections |
| Groups only at the leader, without aligned proposers | Not built. A batch would be cut early and then wait, which adds half an interval |
| A pipeline of requests to each follower | Not built. It needs another transport |

## The API's thread

I had expected the archives' pulls, but only the leader answers those with data. A fifth of a follower's API time went into the text of the configuration, which each report to another server serialized again;
it is now reused. With that and [streamed updates](snapshot-transfers.md), a follower's API took 41 and 52 instead of 50 and 53 ms/s, and the leader's 67 and 84 instead of 88 twice. In the second pair, the unchanged planners' threads took 14% more.
**That is a sixth at best, and not half**, and the replica's own thread is unchanged. By count, most of the remaining requests are the origins' votes on their shares of the cap: 240 a second at each replica.
