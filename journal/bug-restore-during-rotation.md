# A restore during a partly installed rotation forms no cluster

State: open

An independent model tester (operator) found it on real processes. A restore during a partly installed key rotation forms no cluster, and `status` calls running replicas down. Install the new `cluster.toml` and secrets on all of them.

**Cause.** The other replicas knew the new authority only from their removed data directories.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
