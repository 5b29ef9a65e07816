# After its token's expiry, a play ends at a jump or a long pause

State: open

A model tester found it when trying to break [the fix for accepted requests](token-expiry-stalls-request.md). After the expiry, each further booking of a play is refused until `update_credentials`.
A request that has been suspended for over 30 s waits for that call too, without an error of its own. The app has the rejection in its status.
A listed URL that has been read cannot ask for a takedown either, and so [follows the age limit of offline plays](pin-check-stops-players.md).

**Cause.** A replica keeps an expired token's connection only while the phone has an open request, and takes a further booking for a new request.

**Left to try.** Admit such a connection for the whole grace period, and let it only present signed acceptances and ask for takedowns.

**Tests.** `plays::play_resumes_after_its_token_has_expired` and `current_version::pinned_url_ends_at_a_takedown_after_the_expiry_of_the_token` in the system tests are expected to fail.
