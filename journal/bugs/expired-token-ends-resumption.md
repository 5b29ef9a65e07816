# After its token's expiry, a play ended at a jump, and a pinned URL missed a takedown

State: fixed

A model tester found it when trying to break [the fix for accepted requests](token-expiry-stalls-request.md). After the expiry, each further booking of a play was refused until `update_credentials`.
A request that had been suspended for over 30 s waited for that call too. A listed URL that had been read could not ask for a takedown, and so [followed the age limit of offline plays](pin-check-stops-players.md).

**Cause.** A replica kept an expired token's connection only while the phone had an open request, and took a further booking for a new request.

| Option | Verdict |
| --- | --- |
| Admit every expired token for the grace period | Apps learn of the expiry from the rejection, and a crowd without tokens would hold the replicas' descriptors |
| A connection of its own for each query | A handshake for each range that a player reads, and no help for plays |
| **The handshake says whether the phone needs grace** | It does while it has an accepted request or play, and for 30 s after a query for a takedown |

**Fix.** For 24 hours after the expiry, a replica accepts such a connection and sends `TokenExpired`. It admits a booking that has the play's signed acceptance, and answers queries for takedowns. The listing, enrolment and fills still need an open request.
The phone's status counts no such connection, so the app sees the rejection as before, and the phone closes it when the need ends.

**Cost.** An optional field in the handshake. A replica of 0.5.0 ignores it, and the URL then follows the age limit, for at most 24 hours. Within that time, an expired token can test whether a clip's ID is known, and book a version again that it has played.

**Tests.** `plays::play_resumes_after_its_token_has_expired` and `current_version::pinned_url_ends_at_a_takedown_after_the_expiry_of_the_token` in the system tests.
