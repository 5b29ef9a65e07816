# The promises, and how a black-box test checks them

An independent model tester, who wrote none of the product, listed these from the customer's brief and the manual. `scripts/check-faults` records what clients
send and receive while nodes fail, and applies the rules of [crates/xorcast-fault-check](../crates/xorcast-fault-check/src/rules). [fault-check.md](fault-check.md) has its design and its results.
A second such tester listed the promises afresh from the manual of 0.5.0. That added 53 to 66, and removed none. [promise-check.md](promise-check.md#check-of-release-050) has that check.

A rule marked ⏱ is a time limit. It counts only on idle cores, and only where the recorded faults are within the [envelope](../docs/guarantees.md). All others hold under every fault.

## The brief

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 1 | A completed clip matches the published hash of its version; wrong pieces are never a success | `WrongBytes`: every body that a gateway has served, also a partial one or a range, equals the editor's file of the accepted version and rendition. Caches are damaged, and senders lie. `VersionConflict`: a version number has one hash in all API responses and `ETag`s |
| 2 | Stale pieces are never a success | `StaleRead`: an acceptance is a linearizable read of the clip |
| 3 | An accepted request completes within 20 s, although a replica or peers crash | `LateRequest` ⏱ |
| 4 | A piece counts as placed only after verified storage and a majority's record | Not checked: no interface shows a report before its acknowledgment, and a killed process loses no unsynced write |
| 5 | Restarts never forget a placement | `PlacementForgotten`: `GET /v1/phones/{id}` at any replica covers the last confirmed report, also after a restore |
| 6 | An opted-out phone is never scheduled to transmit | `FrameWithoutConsent`, without tolerance; `OrderAfterLease`; `OrderAfterOptOut` ⏱, for orders after a round trip and 0.55 s |
| 7 | A request may be refused, but is never dropped after its acceptance | `DroppedRequest`: it ends within 150 s of the load, fails only for a revoked token, and its URL is readable |
| 8 | The fallback does not stampede the server | `OriginOverCap`, for each whole second of the origins' own logs, with two origins. The manual promises any second, and any number |
| 9 | Most requests are served by coded transmissions, at 40,000 phones | Not checked: a figure, which 40 phones cannot show. The report has the bytes by source |

## Requests and plays

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 10 | A decision comes within 3 s, with or without a majority, and after a suspension | `SlowDecision` ⏱, under all faults of servers. It allows 3.1 s, so the 2.8 s of a refusal are not checked |
| 11 | In a play, the byte at playback time t arrives within 20 s + t | `LatePlay` ⏱ |
| 12 | After a pause or a jump, a new booking has the same version, and t counts from its position | `LatePlay` ⏱, from the `booking` event; `WrongBytes` |
| 13 | The deadline holds through one replica's or origin's crash, pause or partition, a cell's radio outage, and a stall of 1.5 s | Rules 3 and 11. A phone that loses its radio counts only if it is on no channel, and its link carries the clip in 8 s. A replica's fault together with an origin's does not count |
| 14 | It also holds through moves, a walking crowd and receivers at 40% loss | Not checked: only the radio's control client causes these, and it is part of the product. `faults::full` has them |
| 15 | No operator command makes an accepted request late | Rules 3 and 11, during `phase closed`, `peering off`, `config set`, replacements, takedowns and upgrades |
| 16 | An accepted request outlasts takeovers, suspensions, partitions, a power failure and a restore, and keeps its version | `DroppedRequest`, `InvalidResponse` |
| 17 | Only a request that allows it gets the low rendition | `InvalidResponse` |
| 18 | A refusal has a retry time unless the clip is unknown or the venue closed; a request has one end | `InvalidResponse` |
| 19 | A new read of `/clips/{id}` never gets a version that was replaced or taken down before it; a failed download ends before `Content-Length` | `StaleRead`, `WrongBytes` |
| 20 | `phase closed` refuses new requests | `StaleRead`: an acceptance reads the phase as `live` |
| 21 | Service recovers by itself when the failed parts return | `FailedStep`: after the load, `status --wait` succeeds, every phone is served, and `phase placement` ends the match |
| 22 | The planner never exceeds `bus_mbit_s` | `BusOverCap`. The simulated bus enforces it too, so this tests the bus |
| 23 | A suspended app does not share | `OrderAfterLease` |
| 24 | Consent is off at first and after the loss of the data directory, and survives a crash | `FrameWithoutConsent`: phones restart without `--consent` |
| 25 | Battery threshold, upload budget, quota, prefetch, limits per phone, HLS and the gateway's other statuses | Not checked: the console lacks the first two, and no fault bears on the others |

## Writes

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 26 | A request that needs a majority is linearizable, at any replica | `StaleRead`, `UnwrittenValue`, for clips, a weight, the seat map, the configuration, tokens and phones' records |
| 27 | A rejected request changes nothing | `UnwrittenValue` |
| 28 | A delayed write never overrides a later one | `StaleRead`: clients abandon an attempt after 3 s, and paused or partitioned servers receive it later |
| 29 | A write with an `Idempotency-Key` takes effect once | Only as far as a second effect is a `StaleRead` |
| 30 | A confirmed write survives a power failure, the tolerated old or empty disks, and a restore | `StaleRead`. An unconfirmed write may be lost only in those faults. A run's log is too short for a replica's periodic snapshot |
| 31 | A replica with an old or empty disk catches up before it votes or answers | `StaleRead`, `PlacementForgotten` |
| 32 | Two origins store each published file, and a restarted one copies what it lacks | `FailedStep`: at the end, every origin returns every rendition with its hash |
| 33 | No version number is reused, also after a takedown or a restore | `VersionConflict` |
| 34 | Before `available_from`, a phone gets neither the ID nor the clip | `EmbargoBroken` |
| 35 | At `expires_at`, the clip is taken down within 1 s | `LateExpiry` ⏱; `StaleRead` if it returns |
| 36 | A revoked staff token stops at once, and a phone's within 1 s | `StaleRead`, `RevokedPhoneAccepted` |
| 37 | An erased phone has no record, also after a restore | `StaleRead` |
| 38 | Phones delete replaced, taken-down and expired versions; logs and archives forget after 3 days | Not checked: no interface shows the files, and a run is too short |
| 39 | A batch commits all clips or none; checks of media files; CSV input | Not checked: each write names one clip of random bytes |

## Operation

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 40 | A rolling upgrade interrupts no request, and old apps keep working | Scenario `upgrade` with `--previous-executable`: all rules, deadlines included |
| 41 | A power failure needs no operator while only one replica or origin stays down | `FailedStep`: `clip list` succeeds before that server returns |
| 42 | The restore's runbook works under load, and keeps every archived write | Scenario `restore`: `FailedStep`, `StaleRead` |
| 43 | No server or phone crashes, and SIGTERM ends a server | `UnexpectedExit`, `FailedStep` |
| 44 | Key rotation, moving or adding servers, a restore with `--accept-data-loss`, a CDN, advertised addresses, wrong clocks | Not checked here; the system tests have each |
| 45 | Metrics, totals and the dashboard count each request once | Not checked |

## Wi-Fi channels, offline plays and the dashboard

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 46 | Deadlines hold on shared channels, with or without a radio | All rules, with `--channels` and `--no-radio`. Eight phones share one queue of packets |
| 47 | They hold while phones roam within the reserve | Not checked: a phone roams only between its requests, and no other traffic competes |
| 48 | An offline play serves verified bytes of a version that was current at its confirmation | `WrongBytes`; `StaleRead`, as a read from `confirmed_at_unix_s` on |
| 49 | It ends with `max_offline_age_s` and `expires_at`, states its age, and respects an embargo | `OutdatedOfflinePlay`, `EmbargoBroken`, with a limit of 16 s |
| 50 | An accepted offline play completes, or ends as `incomplete` | `DroppedRequest` |
| 51 | A phone's reboot or wrong clock cannot extend that age | Not checked: all processes share the machine's clocks |
| 52 | The dashboard's writes are those of the API | Only the endpoints, by 26 to 30. No browser runs here |

## Added with the manual of 0.5.0

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 53 | A placement acknowledgment that no archive has in time says that it is unconfirmed, and the phone repeats it after its loss | `PlacementForgotten` reads only confirmed ones. The repetition of the others is not checked |
| 54 | A suspension moves the deadline by at most its duration, or by up to 80 s after a long or unannounced one | Not checked: a stall above 1.5 s lifts the deadline, and only the 150 s of rule 7 remain |
| 55 | The deadline holds when 67% of the sharers crash or opt out at once | Not checked: the phones fail one by one. `--fault mass-crash` and `faults::full` have it |
| 56 | An overloaded replica answers each request, and refuses one that has waited 700 ms for CPU time | `SlowDecision`, `DroppedRequest`. The default crowd overloads no planner, and the 700 ms are not checked |
| 57 | An origin's phones and share of the cap move in about 0.5 s; without replicas, the origins divide the cap | `OriginOverCap` and the deadlines, but not the 0.5 s |
| 58 | Within 2.5 s, a clip that no origin has is refused; a damaged file is copied from another origin | Not checked: only whole disks of one origin are lost |
| 59 | `peering off` returns once no phone can transmit, and `phase placement` once no request is open | Not checked: the load uses `--no-wait`, and ends the match after its last request |
| 60 | A revocation includes the token's descendants, and a restore keeps every revocation that an origin knows | `StaleRead`, for the token itself. Descendants are not checked |
| 61 | Until the last replica is upgraded, a server can go back; `min_phone_version` excludes earlier libraries | Not checked: `upgrade` only goes forward |
| 62 | The catalog reports a change within about 4 s; a stream keeps its version through a takedown | The second by `WrongBytes` and `DroppedRequest`. No fan subscribes |
| 63 | Three reports exclude a lying sender, and a phone that misreports wastes a bounded amount | Not checked: senders lie, but only their receivers' bytes and deadlines are |
| 64 | Beyond the tolerated lost disks, a returning server stops the cluster, and `status` names the remedy | Not checked: the faults stay within the tolerated counts |
| 65 | A record ends after 180 days without a connection; `wipe_data` deletes only the library's files; a rehearsal counts nowhere; `clip segment` keeps versions and hashes | Not checked |
| 66 | A replica or a phone stores a write before it confirms it | Not checked: see 4. The "power failure" kills processes and changes the boot ID, but keeps the page cache |
