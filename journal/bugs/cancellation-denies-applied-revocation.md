# A cancellation answered "has changed nothing" for a revocation that had taken effect

State: fixed

A model tester repeated a successful `DELETE /v1/tokens/ID` with `Xorcast-Cancel: true`, and got 409 `cancelled`. `POST /v1/tokens` was the same.

**Cause.** The state recorded no write ID for a command whose repetition changes nothing, so the cancellation did not find it. A token's request is no such write at all, so a cancellation did not stop a delayed one either.

**Fix.** Those IDs have a list of their own, so that a back end's revocations displace no other write's ID. A token's ID derives from its request's, so a cancellation finds it among the recent tokens, and a cancelled request gets none.

**Cost.** Up to 1 MB of state, from command level 2. Below it, no write can be cancelled.

**Tests.** `cancellation_reports_an_applied_revocation` and `token_request_is_either_cancelled_or_applied` in xorcast-control.
