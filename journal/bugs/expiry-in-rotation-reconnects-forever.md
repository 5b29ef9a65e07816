# A token that expired during a key rotation made the phone reconnect without end

State: fixed

A model tester found this regression of [the grace period](expired-token-ends-resumption.md). Between `keys rotate` and `keys retire`, a token of the old key expired during an accepted request or play.
After a replica's restart, a second request or a resumption, the phone opened 350 to 420 TCP connections a second, and the request was still open after 42 s.

**Cause.** A replica renewed the expired token, with the same expiry. The phone took `TokenExpired` for either token as a reason to try the other, through the signal of a network change.
That signal has no backoff, and also closes the connections to the origins.

**Fix.** A replica renews no expired token. The phone applies an expiry to every token that expires no later, so it changes tokens only for a later expiry. It then ends only that connection, with the usual backoff.
`Disconnect` also skipped the backoff; the next connection now starts at least 400 ms after the previous one. That delay does not grow, because a displaced phone's next request would wait for it.

**Cost.** A phone whose renewal expires before the app's token reconnects 0.2 to 1.2 s later. A token that has expired before its renewal loses its grace period at `keys retire`.

**Test.** `no_expiry_renewal_or_disconnection_causes_reconnections_without_a_delay` (xorcast-phone), with a mock replica that renews expired tokens. No test isolates the replica's part.
