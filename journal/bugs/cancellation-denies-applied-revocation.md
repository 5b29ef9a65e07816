# A cancellation answers "has changed nothing" for a revocation that has taken effect

State: open

A model tester repeated a successful `DELETE /v1/tokens/ID` with `Xorcast-Cancel: true`, and got 409 `cancelled`. `POST /v1/tokens` is the same.

**Cause.** The state records no write ID for a command whose repetition changes nothing, so the cancellation does not find it.

**Left to try.** Record those IDs too. A back end's revocations would then displace other writes' IDs from the last 65,536, so they may need a list of their own.

**Test.** `api_writes::cancellation_reports_an_applied_revocation` in xorcast-control is expected to fail.
