# A retired key still got acceptances renewed

State: fixed

An independent model's audit of the code found that a planner signs again whatever a retired coordinator key has signed, with any later deadline. Whoever had a
leaked key and a phone token could avoid admission, and fetch clips that had been taken down, for ever after `keys retire`.

## Cause

Nothing but the signature showed that a request had been accepted: the state forgot a suspended phone's request after its deadline.

## Fix

The state keeps the requests that expire without a `Close` from their phone, with the file's encoding hash: at most 64 for a phone, and the newest
65,536 in all. A planner no longer closes a request that it abandons, and leaves it to the leader's expiry. A retired key's acceptance is renewed only for
such a request, or an open one, and for its own file. The new deadline is at most 10 minutes beyond a normal one.

An expired acceptance with a trusted signature is still renewed without that evidence. It proves an admission, a dishonest phone need not close its request
anyway, and an honest one must survive a restore that forgets it.

Cost: a field of up to about 4 MB in the stored format. A crashed phone's request counts as open until the leader expires it, 10 to 20 s after its deadline.
A request whose key is retired is not renewed if a restore or the limit has dropped its record.

## Test

`retired_key_renews_only_an_unfinished_request_for_its_own_file` in crates/xorcast-control; it fails when the check is disabled.
`outdated_acceptance_is_renewed_for_its_version` had closed its request and invented a content ID, and so asserted the bug. It now suspends the phone and purges the version.
