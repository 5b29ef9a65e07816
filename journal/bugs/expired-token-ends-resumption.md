# After its token's expiry, a play ends at a jump or a long pause

State: open

A model tester found it when trying to break [the fix for accepted requests](token-expiry-stalls-request.md). After the expiry, each further booking of a play is refused until `update_credentials`.
A request that has been suspended for over 30 s waits for that call too, without an error of its own. The app has the rejection in its status.

**Cause.** A replica keeps an expired token's connection only while the phone has an open request, and takes a further booking for a new request.

**Left to try.** Admit such a connection for the whole grace period, and let it only present signed acceptances.

**Test.** `plays::play_resumes_after_its_token_has_expired` in the system tests is expected to fail.
