# An origin kept sending to a revoked phone

State: fixed

Found by an independent model tester (api). A fetch continued for 7 s after its token's revocation, and the connection stayed open.

**Cause.** The origin checked the token only when a request arrived. The same held for fills, uploads and downloads over HTTP.

**Fix.** Every fetch connection and every request under `/v1/clips` also waits for its token's revocation, and ends at it. The origin no longer
waits for its disk between two polls of the revocations.

**Cost.** Each new revocation wakes every connection once. Not measured.

**Tests.** crates/xorcast-origin/tests/server/revocation.rs has a fetch, a capped fill and an upload. All three fail without the fix.
The tester's script speaks protocol version 3. A copy for version 4, whose acceptance has one more field, passes with and without its trigger.
