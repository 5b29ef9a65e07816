# Who plans a cell

## Problem

A cell's bus may be idle for at most 1 s after its planner crashes, and that replica can be the Raft leader. The
simulator assumes 0.65 to 1.3 s for an election, so ownership that needs a commit cannot meet that limit.

## Options

| Option | Result |
| --- | --- |
| Owner and epoch in the log | Not built: it waits for the election, and stops without a majority |
| Fixed succession order; takeover on lost heartbeats | Chosen. It misses a planner that replicas reach and phones do not |
| Takeover when phones report silence | Added for that case and for a minority. It needs damping (below) |

A takeover needs no agreement. Phones obey the highest epoch and carry their signed acceptances to each new planner, and
a new acceptance still needs a commit. The epoch counter is at least the time in milliseconds, so it also rises when
all replicas restart.

## Measurements

`xorcast workload generate --cells 3 --fault ...`, then `xorcast simulate`. Seed 1, with the first version of the
planner, so compare the rows only with each other. No request was late. The gap is `longest_idle_gap` in report.json.

| Fault | Served | Longest gap |
| --- | --- | --- |
| none | 87.3% | 0.08 s |
| `leader-crash` | 87.1% | 0.26 s |
| `leader-pause` | 87.2% | 0.20 s |
| `leader-partition` | 86.7% | 0.26 s |
| `leader-partition-outbound` | 87.2% | 0.26 s |
| `leader-partition-inbound` | 86.7% | 0.08 s |
| `rolling-restart`, with `--moving-share 0.2` | 86.2% | 0.32 s |
| `leader-crash` and `mass-crash` | 85.5% | 0.26 s |
| `quorum-loss` (two replicas, 25 s) | 63.4% | 0.62 s |

Real processes (`--preset demo --demand 2 --fault rolling-restart@8`, `run --trace-frames`; one run, load average 60 on
32 cores): the two SIGKILLs that hit the planner left gaps of 0.39 s and 0.35 s in frames.csv.

## What failed

- **A takeover storm on a slow network.** Phones report silence after 500 ms, so with `control_rtt_ms=600` every request
  caused reports. One cell had 118 takeovers, 142 late requests and 8.5% served. Reports now count only if they last
  longer than the round trip explains, and repeated takeovers back off to 8 s. Together: 1 takeover, none late, 80.8%.
  The backoff alone, in a unit test where all phones report for 90 s, cut 136 takeovers to at most 20. With a leader
  crash at that round trip, one request was still 0.11 s late.
- **Backoff removed the stagger.** When the backoff ended, both standbys held old reports and claimed at once: 26
  takeovers in that test. The stagger is now added to the backoff.
- **A planner that sends but cannot receive** concluded that every sharer had crashed, and granted 15,780 rescue pieces,
  against 0 without the fault. Suspending the planner after 500 ms of silence changed almost nothing (14,379), because it
  reacts sooner. At 220 ms it grants nothing extra (6,220 against 6,299 without the fault, on a later planner; phones had
  by then also begun to reject grants of a former planner, so the unit test is the evidence for this change alone).
- **The limit on a single phone's reports was per replica**, so a lying phone got three times the allowance.
- **A follower that lost only its link to the leader** kept its cells and could commit no admission. It now hands them
  over after 500 ms. The simulator cannot cut one link; a unit test covers it.

## A guess that gained nothing

A new planner waits for 80% of the phones before it plans, and for the answers to stop before it admits. Without this
warm-up (seed 7), `rolling-restart` served 85.3% instead of 85.2%, and `leader-crash` with `mass-crash` 84.3% either way.
The simulator delivers all answers at the same instant, so it cannot show a gain. The warm-up stays, because with real
delays a planner would otherwise admit requests before it knows the accepted ones.

## Refusals during an election

A request that passes admission waits up to 2.4 s for its commit. If capacity vanishes meanwhile, its refusal comes after
the election: 1.64 s with `leader-crash` and `mass-crash`. Refusing at 1 s would instead lose requests at every slow
election.

## The resulting rules, at commit f87b6740

The planner is the replica that has announced the highest epoch for the cell. The phone answers `Announce` with `Status`, its recent `Close` messages, a `Resume` for each accepted request and each undecided `Request`. A sharer adds `FetchedPieces`. It cancels the previous planner's grants, and answers a lower epoch with `Superseded`.

A standby takes over after 0.35 s without heartbeats, or on phones' reports. Those must last 1 s while other phones answer the planner, and do not count until 2 s after its last sign of overload. A `Request` at a standby that has more phones than the planner counts as one phone's report for 2.4 s. A standby with fewer than half of the planner's phones comes last. A replica gives up its cells after 2.4 s in which only its own proposals fail and no heartbeat is lost. Keepalive probes are 60 s apart, so the planner names a replica in `CheckConnection` when it has restarted, or returned after 6 s or more. Every replica also does so for each phone whose connection a peer's heartbeat reports as lost. During a match, with a radio link, or while the app subscribes to or reads the catalog, a phone also sends `Status` to its replicas in turn, one every 10 s, and to the others after it has replaced a connection.

Outside `live`, or from an overloaded replica, a cell moves back to its preferred replica when 90% of its phones answer that replica's `Probe`. For 3 minutes after the replica has lost the cell while it was preferred, as many phones as the planner has must also have reached it since. A phone that such a move omits can be refused for up to 30 s.

| Condition | The phone |
| --- | --- |
| A replica sends `Rehearse` | with consent, requests that clip, and reports its stages by `Rehearsal` instead of `ReportRequests` |
| It resumes from a suspension | sends `Echo` to each replica, and after 0.4 s of silence [races a new connection](app-resumption.md) |
| No reply of the planner for 0.5 s | sends `PlannerUnresponsive` to the other replicas |
| The same for 0.5 to 0.7 s, and a player needs an incomplete segment | fetches it with its acceptance, 48 pieces at a time, if the origin cap carries them in 0.25 s |
| No reply of any planner for 2.5 s | fetches with its acceptance, 256 pieces at a time |
| 1 s plus its decoding time before the deadline | fetches everything that it lacks |
| Its report is 1 s overdue, and `stalled_ms` exceeds `tolerated_stall_s` | sends `Resume` with `was_suspended`, and waits 1.5 s for `Rescheduled`, which has a later deadline |
| Its acceptance has over 0.5 s more time than the `time_left` of its `Resume`, or had that much less at the replica's start, after a correction of the servers' clocks | gets `Rescheduled` with that `time_left`, and keeps its own deadline; only the planner's `Rescheduled` counts |
| An origin rejects its acceptance as expired or unauthorized | sends `Resume`, which the planner answers with `Rescheduled`, or with `RenewalRejected` for a retired key without a record of the request |
| An origin sends no byte for 0.45 s, and its round trip (four for a new connection) plus 0.3 s have passed since the fetch | also asks the next origin, and keeps the first that sends data |
| An origin disconnects or is unavailable | continues at the next origin |
| A fetch has failed for 1.5 s | ends it, and repeats it or reports the grant's result; a later response doubles that timeout, up to 24 s |
