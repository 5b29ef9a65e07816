# A repeated request issues a second phone token

State: open

An independent model tester (clients) found it on real processes. `POST /v1/tokens` for a phone issues another token when it is repeated with the same `Idempotency-Key`, and revoking one leaves the other valid.

**Cause.** `issue_token` derives the ID from `write_id` only for staff scopes.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
