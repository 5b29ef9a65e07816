# A new read got a replaced or taken-down version

State: fixed

Independent model testers (phone, record) found three cases of status 200 with an outdated clip: `/clips/{id}` while the phone reconnected, the same route
without a majority, and the first read of a listed URL after the phone had played the clip. Reading the other routes gave four more: `HEAD` of `/streams/{id}`
and of a listed URL, a conditional `GET` of a listed URL (304), and the listed URL of a clip that the console had requested. The last one served a replaced
version for as long as its pin lasted.

## Cause

`synchronize_listing` returned at once without a connection and discarded its timeout, so its callers took "no answer" for "no change". The other routes did
not call it. A completed clip, or the console's pin of it, stood in for the admission of the listed URL.

## Fix

- The query waits for a connection, and is repeated for as long as an admission may take (2.8 s). Without an answer, the read is refused as `unavailable`.
- If a majority answers but the listing's changes take over 2 s to arrive, the read makes an admission of its own instead of being refused.
- Every answer from the listing follows that query. The first `GET` of a listed URL is always an admission, and the console's pin is of a kind of its own.
- The record of the versions that requests had been accepted with is gone: it served only reads without a majority, and a restore made it wrong.
- A joined request that was refused as `unknown_clip` is repeated, because its decision can precede a publication. No test covers this order or the slow listing.

## Cost

Without a majority, `HEAD` and a second reader of an open download get 503 where they got the last known version. Pinned URLs are unaffected. `HEAD` of a listed
URL or a stream costs a round trip and a Raft barrier.

## Tests

`phone::current_version` has two. Without the fix, the first got `[200, 200, 200, 200, 304, 200, 200]` for seven reads of a disconnected phone, and the second 200 for
a replaced version. `head_is_answered_without_an_admission` had stopped all servers to exclude an admission, and so asserted the bug; it now closes the match.
The three reproductions exit with 0, with and without their triggers.
