# A revoked phone's requests hung while a replica was paused

State: fixed

An independent model tester (clients) revoked a phone's token while one replica was paused. Its accepted request stayed open without an error.

## Cause

Requests failed only once no replica was connected, and a paused or partitioned replica keeps its connection.

## Fix

The first replica's report of the revocation ends the requests, and refuses new ones until that replica accepts the phone or the app passes new credentials.

## Test

`phone::revocation::revocation_ends_requests_while_a_paused_replica_keeps_its_connection`.
