# `status --wait` declared a stop safe that caused an outage

State: fixed

A model tester followed the runbook for a restart, and requests were refused as `Unavailable` after the stop.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The operator's file is from before a growth from 1 to 3 replicas, and replica 2 is down | The command asked only the file's servers. `peering off` and `rehearse` did too | All three use the replicas' latest configuration |
| A partition has just healed, and a replica still receives a snapshot of 50 MB | A replica counts as ready until it has lagged for 2 s | Every replica must have applied the highest index of the first survey in which all were ready |

The second script passed four of five runs after the fix. The failure was on an overloaded machine, and was not traced.

Comparing the indexes within one survey would never succeed under load. `config move` still uses only the readiness; it runs outside a match, with admission paused.

**Cost.** One more survey for `peering off` and `rehearse`, and for `status` with an outdated file.

**Tests.** `outdated_file::status_waits_for_a_server_that_the_file_lacks`, and `ready_replica_without_the_log_is_no_replacement` in xorcast-rollout.
