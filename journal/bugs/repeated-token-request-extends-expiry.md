# A repeated token request gets a later expiry

State: fixed

An independent model tester (clients) found it on real processes. The attempts of one `POST /v1/tokens` get one token ID, but each token expires `lifetime_s` after its own attempt. So an attempt does not get the first one's response. A revocation covers them all.

**Cause.** `issue_token` takes the expiry from the replica's clock, and the state records nothing about a phone token.

**Options.** A fix must commit the time of each request, so a crowd's phone tokens would displace the other writes from the 65,536 that the state recognizes, or need a table of their own.

**Fix.** That table: each request commits `RecordTokenRequest`, and all its attempts take the first one's time. It holds the last 262,144 requests.
Signatures are deterministic, so the attempts get the same bytes. A phone token now takes two commits instead of one barrier.

**Rejected.** An absolute expiry in the request needs no state, but requiring it would break every back end that follows 0.4.0's manual.

**Test.** `repeated_token_request_gets_the_first_expiry` was the expected failure.
