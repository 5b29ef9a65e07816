# Moves and restarts: refuse instead of probing

## Problem

Release 0.4.0 moved and restarted running servers during a match. To decide whether another server could replace one, it asked phones:
32 of each replica connected to every origin, and all were pinged by every replica. Six fixes had each added a case, such as a share of 1% of a cell or 60 s of
silence. Four bugs stayed open, because a suspended phone cannot answer, and a sample cannot show that every phone reaches a server.

## Options

| Option | Result |
| --- | --- |
| Ask more phones, for longer | Rejected. The earlier attempts [blocked moves](bugs/suspended-phones-block-move.md) without any fault. Most apps of a real crowd are suspended. |
| A change of Raft's membership | Rejected without a trial. It protects the quorum, not the phones' routes. |
| Refuse in `live`, and keep rolling restarts in the other phases | Rejected. Those phases accept requests too, so the same inference would have stayed. |
| One rule: a running server moves or restarts only while no request is open, and never in `live` | Chosen. The replicated `WhileIdle` command already existed. |

## What each part does

- **The rule** deletes both probes, four messages, two endpoints, the check for acceptances under the previous key, and two stall timeouts.
  A server that has missed a rollout restarts at once, since the cluster was already working without it.
- **Rates rise without a restart.** Otherwise the rule would forbid the one change that an operator needs at halftime. Origins raise their limiters first, and then
  the planners take the new envelope. The bus's estimate stays the same share of the configured rate. The forecast of requests follows in the same way.
- **Origins follow other servers' addresses without a restart.** I first expected that moving a stopped server needed nothing. But every origin restarted
  for every revision, so replacing a dead replica in a match would have stopped the origin that phones use. Now only the tasks that call other servers start again.
- **A cell moves back in `live` only from an overloaded replica.** An even load is worth less than a phone's working planner.
- **A radio signs its report of its certificate.** A token would have needed a new secret on every radio, and a migration. The TLS key is already there.

## Cost

An operator can no longer add a cell, change keys, or lower `bus_loss`, `bus_turnaround_us` or `control_rtt_ms` during a match. Outside one, these changes refuse requests
until every server has restarted. An urgent move is a stop and then a move, which the fault envelope covers. After a replica's restart, it plans no cell until the match
ends, another fails, or one is overloaded.

## Checked

On real processes, `configuration_changes_make_no_request_late` raises both rates, and stops and moves a replica and an origin, while 12 phones overload the venue.
`rates_rise_without_a_restart_while_a_request_is_open` counts the servers' starts. `no_command_stops_a_server_that_another_cannot_replace` leaves an origin that was never
restarted dependent on the vote of a moved replica.

Two testers' scripts rotated keys in `live` (`keys_retire_strands_accepted_requests` and `key_rotation_doubles_demand`). Copies that close the match for those commands pass with the same assertions.
