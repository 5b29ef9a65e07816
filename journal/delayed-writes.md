# Delayed API writes

## Problem

The [promise check](promise-check.md) (finding 10) sent a takedown on an open connection to a paused replica, repeated it
elsewhere and published a new version. When the replica resumed, the first takedown removed that version in 3 of 3
trials. Commands did expire, but from the time at which the handler submitted them, which was after the pause. The
manual's advice to close the connection only helped because hyper drops a handler when it reads the end of the stream.

The problem was wider than the finding. `tests/coordinator/delayed_writes.rs` delays seven writes: a takedown, a
replacement, a first publication, a forecast, the phase, peering and the seat map. In a paused leader's sockets, all
seven were applied. The test also failed with the writes in a paused follower's listen backlog, and with writes that a
partitioned follower had already read. None of the three tests lasted 4 s.

## Options

Only the last was built. The others were rejected by the counterexamples.

| Option | Counterexample or cost |
| --- | --- |
| Detect a stall by the gap in a ticker, and refuse the connections that were open during it | Misses a pause below the threshold, and any delay in the network, where TCP retransmits after the partition |
| Expire a write a fixed time after its arrival, checked by the leader | A resumed replica does not know the arrival time. Within the lifetime nothing is safe, and `xorcast-api` fails over after 1.25 s, so the lifetime would have to be about as short as an election |
| Last writer wins by timestamp | Clocks differ by up to 100 ms, so each response would need a commit wait of that order. It still needs the arrival time |
| A mandatory expected version or idempotency key | Exact, even behind a proxy. But every `curl` command needs a preceding read or a new key, and an optional one is unsafe by default |
| **The replica supplies the expected version** | A write can get a 503 without a fault |

## Design

API writes are numbered, and the state holds the last revision of each clip, the phase, the peering switch and the seat
map. A write carries a base revision that was committed before the client sent it. The state machine rejects the write if
one of its targets has a newer revision. The check is part of the commit, so it covers every delay before it: the
network, the socket, the proposal queue, forwarding and the leader. A base revision that is too old costs a retry, never
a wrong result.

| Request | Base revision |
| --- | --- |
| A connection's first | The replica's revision when `poll` last found the listen backlog empty. The revision at `accept` would be too new: a `curl` left in the handshake with a paused replica sends its request when the replica resumes |
| Any later one | The replica's revision just before the connection's previous response |

- One revision for all targets would make concurrent editors of different clips conflict.
- Writes that change nothing, or are rejected, count too. Otherwise a takedown that returns 404 would not cancel a
  delayed first publication. Targets that no accepted write has named share one revision, which bounds the state.
- A takedown of several clips was one command for each. A conflict on one would have applied the others, and the retry
  would then have failed with 404. It is now one command.
- The status is 503, not 409, because documented clients already repeat a 503.
- The log gained a command and the snapshot a field. The format was unreleased, so its version is still 1. A check in
  the leader's memory would have kept the format, but would have to cover uncommitted entries and elections.

## Other writes

| Write | Why a delay is harmless |
| --- | --- |
| Revoking a token | No write reverses it |
| Issuing a token | It changes no state |
| Membership, restore | Not in the API: the membership is fixed, and a restore writes an empty data directory offline |
| An upload to an origin | The path is the content's hash, and an upload publishes nothing. An unreferenced clip is deleted after the retention time |
| An origin's lease request | It carries its send time |

## Result

The three tests pass: all 21 delayed writes get a 503. Forty consecutive writes to one setting, on new and reused
connections, need no retry. The promise check's scenario applied 0 of 6 takedowns, with 731 completed requests, 82
refusals and no violation.

A delayed write whose targets nobody has written since still takes effect, as a linearizable operation without a response
may. A pipelined request, or one that a TLS-terminating proxy holds before it forwards it, can be older than its base
revision. The manual excludes both.

## A publication through an origin

The independent check paused an origin after a `PUT /v1/publications/ID` had been sent, took the clip down, and resumed the origin: the clip was back. The origin
reads the catalog once it has the body, and its own connection to a replica is new, so nothing tied the write to the client's. A slow upload had the same effect.

| Option | Result |
| --- | --- |
| Read the catalog before the body | Covers a slow upload, but not a paused origin |
| Also refuse a connection that is over a second old | Leaves a second in which a takedown is undone, and the reproduction needed only milliseconds |
| Use the revision of the origin's last poll | Exact, but a script that takes a clip down and uploads it within 200 ms would get a conflict |
| **The same, and a replica answers the poll at the next write** | Exact. The origin is behind by a one-way delay, which a new client's handshake outlasts unless it is much nearer |

The origin sends that revision in a header. Its answer is 409, not 503: a client that repeated the upload by itself would undo the takedown after all.

## One rule for all servers

Model testers then broke the promise on every path that had been added since: the dashboard's routes, a repeated publication at an origin, an erasure, a
generated poster and a piped file. Each server had its own copy of part of the rule, or none.

`serve_http` now keeps the base revision of each connection, for replicas, origins and `xorcast dashboard`. A server that writes for a client passes on that
revision and the client's key. `delayed_writes::every_route` takes the routes from the OpenAPI document, repeats and delays each, and fails for a route without a case.

| Question | Rejected | Chosen |
| --- | --- | --- |
| The page's base revision | The connection's alone: the upload follows a check, whose response can come after the pause. A read just before each write has the same fault | That of the last load of its state. The connection's applies without that header |
| A stated revision and the connection's | The older of both: a lagging replica's connection caused a 409 that no retry follows | The stated one |
| The identity of a publication at an origin | Forwarding the key, because the commit's body differs between attempts | A key that replaces the hash of the request |
| An origin without a revision | 503 only after a conflict: a takedown during a slow upload would be undone by the repetition | 503 before the body |
| A generated poster | A condition on the poster: every conflict would transcode the batch again. A new field: replicas of 0.5.0 refuse unknown ones | The state machine drops it if the clip has an editor's poster |
| An attempt without an answer, when the command gives up | Only saying that it may commit: it could restart every server minutes later. Recording the ID with an empty write: no replica could tell whether the write had come first | `CancelWrite` |

The changes to the state machine apply from command level 2. Until then, a repeated erasure and a generated poster behave as in 0.5.0.

A rehearsal is not replicated, so it has no revision. A replica ignores the IDs of its last 1,024 rehearsals, and compares
[a base time](bugs/delayed-rehearsal-ends-later-one.md) for a first attempt.
