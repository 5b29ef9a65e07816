# An accepted request stalled when its token expired

State: fixed

A model tester made a request 2 s before the token's expiry. It got a quarter of its bytes, and no further event in 70 s.

**Cause.** At the expiry, the replicas closed the connection, and the origins rejected fetches despite a valid grant.

| Option | Verdict |
| --- | --- |
| Refuse a request that would outlast the token | A play of 45 minutes would be refused 45 minutes early, and a suspension postpones any deadline |
| Give the phone a second token for its open requests | Apps of 0.5.0 take a renewed token only under a newer key |
| **An expired token still identifies the phone** | Works for every app |

**Fix.** A replica keeps or accepts the connection while the phone has an open request. It refuses new requests on it, and sends `TokenExpired`, so that the app renews the token.
An origin serves a valid grant or acceptance for up to 24 hours after the token's expiry. Fills and a revocation are unchanged.

**Remainder.** [A jump, a long pause or a long suspension](expired-token-ends-resumption.md) still needed a valid token, which has since been fixed.

**Cost.** One new message kind, which apps of 0.5.0 skip; they see `Unavailable` until their request ends. An expired phone can read the catalog for that long.

**Test.** `revocation::accepted_request_outlasts_its_token_and_no_new_one_is_accepted`.
