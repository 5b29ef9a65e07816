# A lagging replica undid a retirement on the phone

State: fixed

A lead, confirmed by reading.

**Cause.** The phone's driver passed every replica's list of retired versions to `set_retired_contents`, which replaced the stored one. A download that ended later then became an offered copy of a removed version. The simulator did not pass the list at all.

**Fix.** The placement state machine keeps the list: a lower revision is ignored, and an equal one is merged, because a takedown needs no new revision. Both drivers get it from one output. An assignment that is accepted with a lower revision, after lost writes, replaces it.

**Test.** `lagging_replica_undoes_no_retirement` (phone-core).
