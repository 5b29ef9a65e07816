# A restore during a partly installed rotation forms no cluster

State: fixed

An independent model tester (operator) found it on real processes. After `keys rotate` and its installation on replica 0 only, a restore formed no cluster, and `status` called the running replicas 1 and 2 down.

**Cause.** They knew the new authority only from their removed data directories, and so rejected the certificate of replica 0.

**Partial fix.** A replica without a committed configuration that sees no ready replica surveys the replicas with the authority and addresses of an origin's rotation. It then takes a replica's revision, as it does without a rotation.

**Rejected.** Taking the origin's revision itself could apply settings that a merge must [defer](../deferred-merge.md).

**Cost.** Such a replica relies on an origin for the new authority, as `xorcast restore` does.

**Remainder.** If every origin is down or has the new certificate, those replicas can authenticate no server that knows the new authority. They need the current `cluster.toml`, as the restore procedure and `status` say. A fix would need the previous authority's signature on the new one.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. The command finds the latest configuration in the archives, also those of stopped origins, and writes the `cluster.toml` that the runbook copies to every replica. No replica asks an origin for an authority.

**Test.** In `operations::archives` (system), `restore_during_a_partly_installed_rotation_forms_a_cluster_without_the_origins`.
