# The origins' token expired unannounced, and accepted requests hung

State: fixed

An independent model tester (API) gave the origins a token from `token issue origin`, as the API advises. When it expired, both origins stopped at
once, three accepted requests stayed open, and `status` advised to start the running origins.

## Cause

The command's default lifetime was 30 days, against 10 years from `init`. Admission counted on an origin until its last report was
accepted, which was also when its lease ended. Nothing reported the expiry.

## Fix

- A replica ignores an origin's reports from `deadline_s` plus 30 s before its token expires. The origin then counts as down and gets no new
  requests, but keeps its lease for the accepted ones. An origin does not start with such a token.
- `status` names a token 14 days before it expires, afterwards, and when it is revoked. A replica knows the expiry from the origin's reports, so one
  that has restarted since the expiry names only the origin as down.
- An origin token lasts 10 years by default.

Cost: the origins' last 50 s, with the default deadline.

## Test

`operations::trust_changes::origin_gets_no_request_that_would_outlast_its_token`.
