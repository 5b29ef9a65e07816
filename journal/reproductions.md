# The testers' reproductions after the redesign

**Problem.** Protocol 5, restores by replay, the allocation, moves and the shares of the cap replaced mechanisms that over 100 reproductions of earlier bugs exercise.
An independent model tester ran them on real processes, on two cores, at 3ee0f213. Of the 118, 111 ran again at de6d60bb, and 112 at eee142f0, with the same exit statuses.

| Scripts | Pass | Fail |
| --- | --- | --- |
| Lost data and wrong answers of 0.4.0, and the power failure | 8 | 0 |
| Earlier bugs with a report | 69 | 2 |
| Older fixed bugs | 29 | 0 |
| Refusals and outages of 0.4.0: DNS, IPv6, multicast, snapshots, suspended apps, congestion and retries | 10 | 0 |

Both failures also occur with 0.4.0. `simulated_late_requests` fails the same four of its ten workloads. `opted_out_phone_is_scheduled` has 11 to 13 orders that cross an opt-out, against 17, and no frame.
The power failure also passes without one origin, and with four of five replicas. Requests are accepted 6.3 to 8.5 s after the boot. The four to six requests that the 30 s outage interrupts are late.

Not run: the swipe feed, the two scripts for local clips without a majority, and the scripts' controls.

## Adapted setups

Each copy keeps its assertion.

| Scripts | Change | Reason |
| --- | --- | --- |
| `lease_holder_lacks_clip`, `full_origin_disk_strands_request`, `origin_catalog_stuck_on_partitioned_replica` | `--allow-single-copy` | [As in 0.4.0](bugs/publication-with-one-copy.md) |
| The first two of these | Phone 2 requests the clip | The first origin of phone 1 is now origin 1, which has the clip, so the scripts passed without their trigger |
| `stalled_replica_disk_refuses_requests` | The planner is a follower, and the script reads `/v1/replica-status` | [As in 0.4.0](bugs/stalled-replica-disk.md) |
| `revoked_phone_keeps_fetching` | A client of protocol 5 | It spoke protocol 3, so its setup also fails with 0.4.0 |
| The seven scripts of the 71 that restore a backup, `restore_revives_revoked_token` and `restore_stops_origins` | `--accept-data-loss`. Where needed, they copy the rewritten cluster.toml, or confirm with a recovery token | `restore` refuses a backup that lacks archived writes |
| `peering_off_then_takeover_late`, `peering_off_then_takeover_is_late` | `--no-wait` | The takeover must follow the command at once |
| `key_rotation_doubles_demand`, `keys_retire_strands_accepted_requests` | They close the match around the command | Keys no longer change in `live` |
| `transport_stream_playlist_after_replacement`, and the load harness | `--allow-shorter` | Their replacements do not prove their end |
| `slow_dns_prevents_election` | It closes the followers' idle connections | The original waits 625 s for that |

**Passes that proved little.** Three scripts restore a backup on one replica while the others run. `restore` now refuses that, so they only show that an empty replica catches up.
Two variants bring the other history back, and pass. In `older_backup_overrides_newer_replicas --stop-all`, the restore succeeds, and its replica cannot vote.
`pre_restore_state_rejoins` got an option that returns a data directory from before the restore. `restored_replica_diverges` has no such variant.

## Worse than 0.4.0, in scripts that pass

Nine scripts with deadlines also ran once with 0.4.0. Both differences below remain.

- With all phones cut off from origin 0 under load, `status` reported that in only one of three runs. An origin now records a failover only when the phone connects, and dates it 0.9 s back,
  which probably can be before the last contact with origin 0. Only the warning uses that time.
- With a round trip of 600 ms, a lone request for 2 MB takes 12.2 to 12.3 s in three runs, instead of 6.1 s. In one run each, 4 MB took 14.3 s instead of 11.1 s, and 20 and 100 MB took as long as before. The cause was not traced.

The two scripts that cut origin 0 off accepted 75 to 82% of their requests in two runs each, against 83 and 88% in one run each with 0.4.0. That may be noise.

## A later run of the scripts for crowds and networks

At f8b10073, on private cores: the scripts for suspended apps, congestion, expired connections, a DNS outage, two address families and snapshots pass.

- `retry_storm` fails, which is a regression. Its median first byte takes 0.55 and 0.68 s in two runs, against a limit of 0.5 s and 0.20 s at d54ec849. No request is late. [The planner waits for the CPU](retries.md#the-first-byte-follows-the-planners-cpu).
- The setup of `multicast_ignores_interface` fails at both commits: the phone has not joined its group.
- `pocket_simulation` and `slow_dns_prevents_election` were not run.

## Release 0.5.0

A release build of e8c51cd3 ran each script once. The host took 29 to 48% of the cores' time during the [fault runs](promise-check.md#check-of-release-050) beside them.

| Scripts | Pass | Fail |
| --- | --- | --- |
| Lost data and wrong answers of 0.4.0 | 7 | 0 |
| Refusals and outages of 0.4.0 | 11 | 2 |
| Earlier bugs of storage, revocations, stale reads and origins' partitions | 14 | 0 |

- `retry_storm` fails with a median first byte of 1.5 s against its limit of 0.5 s, at a steal of 23% on the whole machine. None of its 503 accepted requests is late or wrong. It has not run on quiet cores.
- `swipe_feed` fails with 48.5% against 80%. It makes requests, not [plays](play-interface.md), and was not adapted.

| Adapted scripts | Change | Reason |
| --- | --- | --- |
| `cached-clip-refused-without-coordinator`, `server_outage` | Offline plays. The first also compares the body; the second asserts only its whole local clips | Only that call works without a majority |
| `multicast_ignores_interface` | An open request, and a datagram of 3,000 bytes | The phone joins its group only while it receives a clip, and a socket filter drops short foreign datagrams |
| Nine in `storage/` | The origins start before the replicas | A first start needs all origins |

Not run: `slow_dns_prevents_election`, the controls, and the other earlier scripts. The setup of `request_for_deleted_version_never_ends` needs `--allow-shorter`, so it did not reach its trigger.
