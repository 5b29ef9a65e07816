# A restarted phone took its assignment and its catalog from a stale replica

State: fixed

Two independent model testers restarted a phone that then reached a partitioned or paused replica. It evicted the pieces that the old
assignment lacked, and listed a clip that had been taken down. Their scripts are lost, so only the test below repeats the case.

**Cause.** A phone ordered assignments and listings by revisions that it held only in memory, so after a start it accepted the first answer.
It also accepted a lower revision after three attempts, in case of a restore.

**Fix.** A phone that starts with stored pieces, or has seen only lower revisions for three attempts, asks for its enrolment to be
committed, and the answer follows that commit. The stored listing is replaced only after a majority has confirmed a revision, and only by a
listing of at least that revision.

**Cost.** One commit for each start of a filled phone, and one Raft barrier if its listing has changed meanwhile. A new phone lists no clip
until a majority answers; it could not play one before that either.

**Tests.** `phone::stale_replica` fails without either half of the fix. `lower_revision_takes_effect_only_after_a_commit` in
crates/xorcast-phone-core covers the running phone.
