# An overloaded replica

## Problem

With replicas of 2 cores, 40,000 processes gave 54 orders to opted-out phones, played 72.5%, and moved 72 cells between running
replicas. [full-venue-runs.md](full-venue-runs.md) has the runs that are numbered here.

One cell whose replicas shared a core with a busy loop did not reproduce it: 100% played and no cell moved. The causes need many cells
on one replica. Each replica's metrics, threads and socket counters were therefore sampled every 5 s in the full venue.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| Each publication sent every phone a 47 kB assignment, from the heartbeats' thread | Run 5: 63 MB/s and 0.4 cores of one replica, 75 s before the first request. Phones repeated `Enrol` after 1 s, so the load never ended | A filled phone gets only the lengths of older clips, from a cache by role: 8 MB/s and 0.15 cores. Notifications take 4 s, and 20 s under overload |
| A planner that had not run for 1 s discarded itself | Run 7: 2 to 4 takeovers a second on each replica for 35 s. A takeover's `Resume` messages needed over 1 s on a busy core, and blocked one of two threads | It stays unless the heartbeats had a gap too. A cell yields after 5 ms |
| Phones' reports replaced a planner that was slow from its first request on | It had not begun to shed, which was its only defense | Heartbeats carry an overload flag, which lasts 2 s after a late round, a late echo or a lag of the threads |
| Each log entry took the state's write lock, and waited for every cell's batch | Run 6: commits took 120 to 280 ms on a follower, and 25 ms on the leader | Entries are applied together, and a cell's guard covers one call |
| An opt-out waited in the network, in its connection's task, or behind a full mailbox | The guard measured only the threads' timers | `EndLease` is a datagram, and overtakes all other input. Orders pause while lease echoes are late |
| Phones repeated their placement demands to every replica every 10 s, all halftime | 1,200 messages a second on each replica | Only to the planner, at intervals of up to 40 s |
| Rounds waited for whole batches of admissions, and that wait did not count as a delay | Run 8: 23 rounds a second instead of 160 | Rounds precede reports, which precede new requests. An input's wait counts from 100 ms. While the connections lag, phones with datagrams still get orders |
| A shed original was priced first | Loading a clip's holders is most of an admission | Under heavy shedding, the low rendition is tried at once |

The changes were measured in four groups, not one by one, because each run needs 59 machines.

## The pause

No rule in the replica can know of an opt-out that is still in the network. The lease echoes, about 200 a second in a cell, bound how
old such a message can be, at no cost in messages.

| Version | Result |
| --- | --- |
| Pause the whole planner | Rejected: when all sharers have crashed, the grants matter most |
| Pause after 6 unanswered requests | After a mass crash in a small cell, the last requests had all gone to dead phones, and the bus idled for 1 s. Now 10, and the latest responders are asked again first |
| Shed after 5 late echoes in 0.5 s | Replaced by pauses for most of that time: one busy phone host triggered it |
| No limit on a pause | Not built: a route that becomes slower would idle the bus for good. After 1.5 s the delay counts as usual, and only the lease bounds an order |

## Wrong guesses

- That the halftime's orders and reports overloaded the replicas. The machines were saturated 80 s earlier.
- That the opt-outs' priority was the main fix. Run 7 had it, and collapsed through the discarded planners, with 1,886 late requests.
