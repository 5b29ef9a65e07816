# A restore with an outdated `cluster.toml` stopped the moved origins, and revived a revoked token

State: fixed

A model tester found it. Both origins had moved, and the restore got a replica's own file with their earlier addresses. With `--accept-data-loss`, a revoked operator token took a clip down, although both origins ran. 0.4.0 passed.

**Cause.** The restore could not reach the origins, and gave the outdated file a revision above theirs. They saw it, took it for a move, and exited before they had returned their revocations.

**Fix.** A server follows no move while the restore is unconfirmed. An origin states its address with each pull, so the leader reads its archive there, and commits its configuration ([late-archives.md](../late-archives.md)).

**Test.** `operations::lost_changes::restore_gets_the_revocations_and_the_configuration_from_origins_that_have_moved` (system), which 0.5.0 had removed.

**Cost.** A running server whose address the operator has edited for a restore exits at the confirmation, and no longer at the replicas' start.
