# A revoked phone answered `HEAD` with a retry time

State: fixed

An independent model tester (clients) revoked a phone's token. `GET` got 502 at once, but `HEAD` got 503 with `Retry-After` after 2.8 s.

## Cause

The [query for the current listing](stale-gateway-reads.md) reported every missing answer as an unavailable majority.

## Fix

It fails with the phone's rejection, under the same condition as a new request.

## Test

`phone::revocation::revocation_ends_requests_while_a_paused_replica_keeps_its_connection`.
