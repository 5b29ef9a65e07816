# A publication in one request does not say that it is unconfirmed

State: fixed.

An independent model tester found that no response to `PUT /v1/publications/ID` has the header `Xorcast-Confirmed`, which the manual promises for every write. Its `warnings` lack the fact too.
An editor therefore takes a publication for saved that a power failure or a restore can lose. `POST /v1/tokens` for a phone lacks the header as well.

**Cause.** The API's client only logs `Xorcast-Confirmed: false`. The command shows that log to the editor, but here it goes to the origin's log.

**Fix.** The response has the header and a warning. A phone's token changes no state, so it has nothing to confirm.

**Test.** `operations::publishing::publication_in_one_request_says_whether_it_is_confirmed`.
