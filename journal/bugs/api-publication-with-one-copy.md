# The HTTP API confirmed a publication with one copy

State: fixed

Suspected by an independent model tester, as what remained of [the commands' bug](publication-with-one-copy.md), and confirmed by a test.

**Cause.** A replica committed a manifest as soon as one origin had its file, or did not answer.

**Fix.** With several origins, two must confirm each new file. An origin that lacks it copies it first, so a client that uploads to one origin keeps working.
`Xorcast-Allow-Single-Copy: true` accepts one copy. The commands always send that header, because their uploads have counted the copies.

**Cost.** Such a write waits up to 30 s for the copies, and then gets a 503 while they continue. While one of two origins is down, it needs the header.

**Test.** `origin_health::api_confirms_a_publication_only_with_two_copies_unless_one_is_allowed`.
