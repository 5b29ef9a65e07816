# A delayed publication in one request undoes a later takedown

State: fixed.

An independent model tester found this while it wrote the [list of promises](../promise-list.md). It sent `PUT /v1/publications/ID` to a paused origin, took the clip down with a confirmed write,
and resumed the origin. The clip was in the catalog again. A takedown during a slow upload has the same result. In six trials in which the client had closed its connection, the takedown stayed.

The manual says that a delayed write never overrides a later one, and that `clip publish`, which the origin imitates, fails if a clip is taken down during its upload.

**Cause.** The origin first reads the catalog once it has the whole body, so its `expected_version` already includes the takedown. A replica compares each write with the time of its connection's previous response or opening; an origin does not.

**Fix.** The origin states a [base revision](../delayed-writes.md#a-publication-through-an-origin) from before the connection.

**Test.** `operations::publishing::takedown_during_the_body_of_a_publication_stays_in_effect` covers the slow upload, and the test after the next a paused origin.
