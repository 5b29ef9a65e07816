# A revocation or a retirement took an unreachable origin for a stopped one

State: fixed

An independent model tester (operator tools) revoked an operator at a replica that was cut off from the origins, and so revoked the origins' token,
which that operator had issued. The tester also ran `keys retire` from a machine that could not reach the origins, which still had the previous keys. Both stopped all origins.

## Cause

One process probed the servers, and a failed probe counted as a stopped server.

## Fix

- For an origin that is alive in the replicated state but does not answer, a revocation uses the token of its latest report. Without one, the replica
  answers 503, and the client tries the next.
- The replica checks the certificates for a retirement too. It answers 503 if a live origin, or a replica whose heartbeats it gets, does not answer.

A paused server, and a radio that neither the operator nor the replicas can reach, cannot be told from a stopped one, and still count as stopped.

Cost: these writes wait for about a second after an origin has failed.

## Test

`operations::trust_changes::origin_that_replicas_cannot_reach_keeps_its_token`, and `foreign_or_uninstalled_keys_are_refused` for the replica's
check. The 503 of a retirement has no test.
