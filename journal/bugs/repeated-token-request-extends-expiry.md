# A repeated token request gets a later expiry

State: open

An independent model tester (clients) found it on real processes. The attempts of one `POST /v1/tokens` get one token ID, but each token expires `lifetime_s` after its own attempt. So an attempt does not get the first one's response. A revocation covers them all.

**Cause.** `issue_token` takes the expiry from the replica's clock, and the state records nothing about a phone token.

**Attempts.** None. A fix must commit the time of each request, so a crowd's phone tokens would displace the other writes from the 65,536 that the state recognizes, or need a table of their own.

**Test.** `repeated_token_request_gets_the_first_expiry` is expected to fail.
