# A publication in one request got 409 although nothing had overtaken it

State: fixed

A model tester found it on real processes. It showed on a kept connection, and just after an origin's start. A forecast import, or the previous version's generated low rendition, during the upload had the same effect.

**Cause.** An origin's connection kept the base revision of its accept, which was 0 before the first poll. All writes to a clip shared one target.

**Fix.** Each response advances the revision. A request without one, or from a time without a majority, gets 503 before its body. From command level 2, a forecast supersedes only writes of a weight, and a generated file supersedes none.

**Cost.** An origin that reaches only a minority of the replicas publishes nothing; it is not ready either.

**Test.** `publication_conflicts_with_no_write_from_before_the_previous_response_or_a_restart`, `forecast_supersedes_only_a_publication_with_a_weight`, `generated_write_yields_to_a_later_write_and_supersedes_none`.
