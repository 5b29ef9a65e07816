# A cell moves back to a replica that a few phones cannot reach

State: open

An independent model tester (core) found it on real processes. A cell can move back to a replica that one or two phones cannot reach. They then get `Unavailable` for up to 30 s at a time.

**Cause.** Moving back needs only 90% of the phones, and `MINORITY_CLAIM_INTERVAL` then ignores the others.

**Attempts.** Waiting until every phone has reached the replica completed 12 of 12 requests in one run. It is not merged: it failed [a stored workload](bug-relay-without-origin.md) together with another change, and was not tested alone. One suspended phone could keep a cell on its standby.

**Test.** None in the repository.
