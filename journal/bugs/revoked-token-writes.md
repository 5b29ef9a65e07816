# A revoked token still wrote, if it had sent its headers first

State: fixed

Two independent model testers (API, storage) sent a write's headers, revoked the token, and sent the body 40 s later. It took effect.

## Cause

`check_access` ran before the handler read the body, and the command did not name its token. An expired token and the issue of phone
tokens had the same hole. A related lead was true too: until its restart, a replica verified tokens, and sized the seat map, by the configuration with which it started.

## Fix

`check_access` reads the body first, and checks expiry and revocation after each part of it. The barrier and the full check of the token
follow, with the committed keys. The commit then fails if the token is revoked or the configuration has changed. `import_seats` uses the
committed number of cells, and counts its own seats; counting the stored ones could index past its array.

Cost: a replica without a majority now says so after the upload of the body, not before.

## Tests

`write_access` in crates/xorcast/tests/coordinator; both tests failed before the fix. The second uses a token of a new key, and a new
cell, before the restart; a retired key takes the same path and has no test of its own. `api_writes` in crates/xorcast-control covers the commit.
