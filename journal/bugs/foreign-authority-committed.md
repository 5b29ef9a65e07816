# The API committed a foreign certificate authority

State: fixed

An independent model tester (API) sent `PUT /v1/config` with another cluster's `ca_certificate`. It got 200, and after a restart no
majority formed.

## Cause

Only the commands restricted changes of `[trust]`. The API checked that the PEM parses, and the signing keys of the one replica
that got the request. So it also accepted a foreign `origin_key` with an empty catalog, and a retirement while other servers had
only the previous keys.

## Fix

`[trust]` may change only by a step of `xorcast keys`: adding a generation to the present one, replacing that addition, or dropping
the previous one. Anything else gets 422. The replica then connects to every running server with the new anchors, and answers 409
if one's certificate fails.

Cost: one TLS handshake with each server for a change of `[trust]`.

## Test

`operations::trust_changes::foreign_or_uninstalled_keys_are_refused`, which failed at its first request before the fix.
