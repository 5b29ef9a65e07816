# The replicas' timeouts, retries and queues

**Problem.** Model testers found three outages that outlasted their cause: a [backlog](bugs/report-backlog-never-drains.md), [slow syncs of the replicas](bugs/slow-sync-prevents-election.md) and [of an origin](bugs/slow-origin-disk-blocks-recovery.md).
Each was a fixed timeout that discarded slow work and began it again. The seeded simulation had missed them, because its syncs took at most 0.4 s, and rarely, and its batches expired by the real clock.

## The list

The question for each: can slow but working hardware exceed it for ever, and can its retries sustain their own overload?

| What | Value | Answer |
| --- | --- | --- |
| Campaign | 375 to 575 ms | It could, from 0.3 s per sync. Now paused by five syncs, or by a backoff from 0.3 s; at most 16 s plus a quarter as jitter |
| Vote, heartbeat, append, snapshot, proposal | 1 s, or 2 s plus the size at 2 MB/s, without progress | They could. The receiver now reports progress for up to 30 s of work, as it did for a transfer |
| Barrier of a recovering replica | 10 s; it was 2 s | Only from about 2.5 s per sync, with a further replica down. It ends with the cause |
| Position of a replica | 2 s | No: the write behind it outlives the request, and is needed once |
| Raised timeline of an archive | 1 s | It could. That write now outlives the request too |
| Wait for a leader below the log floor | 10 s | [It could](bugs/floor-timeout-ends-slow-election.md). Each new vote now extends it to 26 s |
| Proposals | 2.5 s in the queue; 128 MiB each for reports and for the rest | They could sustain an overload. An expired command now takes no space, and reports come last |
| Batch on its way to the leader | 2.5 s, 240 KiB | It could, below 0.8 Mbit/s. The share of reports now halves after a discarded batch |
| Placement reports | 512 in flight, repeated every 2 s | No: an expired copy is free, and a copy is repeated only until the first commits |
| Admission | Repeated every 300 ms, refused after 2.4 s | Two commits of 1.2 s exceed it, so requests are refused while that lasts. At most 8 copies, which expire. `status` names it |
| Offer to the leader | Repeated after 25 ms | No: one batch is in flight, and the leader appends it once |
| Log writes | 256 queued, one sync for all | No: Raft waits |
| Confirmation | 2 s for staff, 0.5 s for a report | The answer says "unconfirmed", and the write stays |
| Lagging replica | A write of 1.5 s, or 2 s behind a majority | It gives up its cells only while a majority is faster, and returns after 3 s |
| Archive's pull, and its log for a restore | 10 s without a byte | Only if the server needs that long to read its snapshot or to verify its archive. Not fixed |
| Leader's lease | 575 ms | **Yes**, [from that round trip](bugs/slower-replica-links-refuse-requests.md), while it lasts |
| Connection to a replica; status of an archive | 1 s | Yes, from a round trip of about 500 and 330 ms, while it lasts. The manual requires 100 ms |

## Options

| For | Option | Verdict |
| --- | --- | --- |
| Elections | A longer fixed timeout | Not built: it delays every takeover, and only moves the limit |
| | Only a backoff | Not built: by calculation, three terms fail at 400 ms |
| | Only a pause that follows the replica's own sync | Not built: a fast candidate knows nothing of a slow voter |
| | **Both, by disabling openraft's elections when the vote's write begins** | Chosen. Raft's metrics would be too late: its core is blocked by that write, and campaigns right after it |
| Requests | A timeout that doubles | Not built: it also grows during a partition, and delays the recovery from that |
| | **Reports of progress** | Chosen. 0.5.0 already understands the message |
| Backlog | A limit on the reports' bytes in flight, or a backoff of their repetitions | Not built: an admission would still wait behind reports, and a backoff would leave the log idle once all copies have expired |
| | **Two queues, and expiry before batching** | Chosen. Closes and reservations stay in order with admissions, which can depend on them |
| Lease | A long lease, which a candidate overrides as in a transfer of the leadership | Not built: it needs our own pre-vote, also beside 0.5.0, and at that round trip two commits exceed an admission's 2.4 s anyway |

**A wrong guess.** Dropping expired commands when a batch is formed seemed enough. With 2 s per sync, one of 300 simulated seeds starved a client behind the reports: it learnt of each failure just after the next batch had begun.

## Measurements

The simulation passes seeds 0 to 399 with syncs of up to 2 s on one, two or all servers, round trips of 200 ms, backlogs, and a crash, reboot or power failure. CI runs 24. Without the pause of campaigns, some of those 24 fail.

Real processes of an unoptimized build on two cores, with one cell, and syncs delayed by strace. Each time is that of the first accepted request.

| Sync | Round trip | Leader killed | During the fault | Three in a row after its end |
| --- | --- | --- | --- | --- |
| 400 ms on all | 0 | Yes | 3.5 to 5.0 s in 8 runs | 0.3 to 2.0 s |
| 400 ms on all | 200 ms | Yes | 9.7 s; most are refused | 0.4 s |
| None | 200 ms | Yes | 2.4 s | 0.3 s |
| 1 s on the leader | 0 or 200 ms | No | 0.2 and 0.6 s | 0.3 s |
| 1 s on a survivor | 0 | Yes | 14.9 s; most are refused | 0.3 s |
| 1 s on all | 0 or 200 ms | Either | Nearly all are refused, and `status` names the slow commits | 0.3 to 0.4 s |

An earlier series was worse: its first two runs at 400 ms accepted nothing in 15 s, and recovered 10.5 and 2.4 s after the end. Its fill had taken 37 s instead of 7 s, so its cores were probably shared; that was not verified.
A commit takes two syncs, because the leader replicates an entry after its own.

With 10,000 clips, all processes on two cores, and the replicas of this release beside phones and origins of 0.5.0:

| Apps at once | Round trip | Replicas of 0.5.0 | Now |
| --- | --- | --- | --- |
| 120 | 200 ms | Two thirds of the requests are refused for the 60 s observed | Both probes were accepted whole; all reports recorded after 14 s |
| 375 | 80 ms | No commit for good, in the tester's runs | Requests accepted after 24 s; all reports recorded after 46 s |

1,000 apps were not run.
