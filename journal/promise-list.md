# The promises, and how a black-box test checks them

An independent model tester, who wrote none of the product, listed these from the customer's brief and the manual. `scripts/check-faults` records what clients
send and receive while nodes fail, and applies the rules of [crates/xorcast-fault-check](../crates/xorcast-fault-check/src/rules). [fault-check.md](fault-check.md) has its design and its results.

A rule marked ⏱ is a time limit. It counts only on idle cores, and only where the recorded faults are within the [envelope](../docs/guarantees.md). All others hold under every fault.

## The brief

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 1 | A completed clip matches the published hash of its version; wrong pieces are never a success | `WrongBytes`: every body that a gateway has served, also a partial one or a range, equals the editor's file of the accepted version and rendition. Caches are damaged, and senders lie. `VersionConflict`: a version number has one hash in all API responses and `ETag`s |
| 2 | Stale pieces are never a success | `StaleRead`: an acceptance is a linearizable read of the clip |
| 3 | An accepted request completes within 20 s, although a replica or peers crash | `LateRequest` ⏱ |
| 4 | A piece counts as placed only after verified storage and a majority's record | Not checked: no interface shows a report before its acknowledgment, and a killed process loses no unsynced write |
| 5 | Restarts never forget a placement | `PlacementForgotten`: `GET /v1/phones/{id}` at any replica covers the last confirmed report. A report of the last 2 s before a restore may be missing until the phone has repeated it |
| 6 | An opted-out phone is never scheduled to transmit | `FrameWithoutConsent`, without tolerance; `OrderAfterLease`; `OrderAfterOptOut` ⏱, for orders after a round trip and 0.55 s |
| 7 | A request may be refused, but is never dropped after its acceptance | `DroppedRequest`: it ends within 150 s of the load, fails only for a revoked token, and its URL is readable |
| 8 | The fallback does not stampede the server | `OriginOverCap`, for every second |
| 9 | Most requests are served by coded transmissions, at 40,000 phones | Not checked: a figure, which 40 phones cannot show. The report has the bytes by source |

## Requests and plays

| | Promise | Rule, or why there is none |
| --- | --- | --- |
| 10 | A decision comes within 3 s, with or without a majority, and after a suspension | `SlowDecision` ⏱, under all faults of servers |
| 11 | In a play, the byte at playback time t arrives within 20 s + t | `LatePlay` ⏱ |
| 12 | After a pause or a jump, a new booking has the same version, and t counts from its position | `LatePlay` ⏱, from the `booking` event; `WrongBytes` |
| 13 | The deadline holds through one replica's or origin's crash, pause or partition, a cell's radio outage, and a stall of 1.5 s | Rules 3 and 11. A phone that loses its radio counts only if its link carries the clip in 8 s |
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
| 30 | A confirmed write survives a power failure, the tolerated old or empty disks, and a restore | `StaleRead`. An unconfirmed write may be lost only in those faults |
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
