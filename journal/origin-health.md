# What admission knows about the origins

## Problem

Admission assumed that an origin could serve every clip. Requests were accepted and then late when all origins were down, when
the only copy was damaged, and when a restarted origin called itself ready before it had copied the clips that it had missed.

## Options

| Option | Verdict |
| --- | --- |
| The leader polls the origins | A new leader starts with no knowledge, and the simulator needs a second protocol |
| Each planner keeps its own soft view | Works without a majority, but nothing is admitted then; replicas would disagree in `status` |
| The cap lease as the sign of life | Its gap during a failover is a false alarm, and it says nothing about clips |
| Origins report to every replica, and the leader commits changes | Chosen |

A report lists what is missing, not what is held. It is normally empty, and a highlight counts as held from its publication, which
follows its upload.

## False alarms

| Case | Measure |
| --- | --- |
| An origin reaches only followers | Heartbeats relay which origins a replica hears |
| The leader was paused or isolated, or has just started | Silence counts only after 2.5 s of running with a majority. The first guess was 1.5 s, but a report on a dead connection takes 2 s to time out |
| Only recovery pieces are damaged | The file is verified again, and the report clears |

An origin without the lease and without a majority cannot send, so it does not report. [Replicas that are not ready count](bugs/wrong-clock-keeps-stale-origin-health.md), because they vote.

## Finding damage

Checksums at each read find damage only after a request has been accepted. The origin therefore compares each file's inode, size and
change time with those of its last verification twice a second, and reads every file once at its start. `/readyz` waits for that
pass. Reports do not: after a restart of the only origin, admission would stay closed for as long as reading the catalog takes.
Only files that have changed since their last verification are reported as missing until then ([why](bugs/origin-undetected-damage.md)).

## Measurements

Three replicas and two origins as real processes, load average 53; time until `/v1/status` shows the change:

| Event | Time |
| --- | --- |
| Both origins killed | 0.82, 0.64, 1.04 s |
| The leader and both origins killed | 0.81 s |
| Origins started | 0.25, 0.27, 0.27, 0.44 s |
| Both copies truncated | 0.25 s |
| The file published again | 0.12 s |
| Leader killed, leader paused for 3 s, majority lost for 5 s and restored | No change |
