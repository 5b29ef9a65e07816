# A repeated publication in one request undid a takedown

State: fixed

A model tester found it on real processes. An origin crashed between its commit and its response, and an editor took the clip down. The repetition with the same `Idempotency-Key` listed it again.

**Cause.** The origin ignored the header. Passing it on would not have sufficed: a replica hashes the key with the body, and each attempt derives another body from the catalog.

**Fix.** The origin hashes the key with the path, the query and the file, and sends that as `Xorcast-Publication-Key`, which alone identifies the write. It first asks whether that write has been applied, because the file's checks could fail against a later version. If the first attempt ended before its low rendition, the repetition generates it.

**Cost.** One read and one hash of the file for a request with a key. A replica of 0.5.0 ignores the new header.

**Test.** `delayed_writes::every_route`, `transcodings_delay_no_publication_and_a_repetition_finishes_an_interrupted_one`.
