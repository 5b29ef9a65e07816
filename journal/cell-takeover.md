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
