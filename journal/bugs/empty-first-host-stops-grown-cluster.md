# One empty disk stopped a cluster that had grown from one host

State: fixed, unless the host is also cut off from every added replica

A model tester grew a cluster from one replica to three, and restarted the first host with an empty data disk. Replica 0 began an empty cluster and listed no clips, and its origin archived that. The intact replicas then stopped for the conflict. With an old image instead, replica 0 served its old state.

**Cause.** The later configuration was only in the lost directory, and the host's `cluster.toml` named one replica, which is a majority alone. It started before the others had connected, and kept running for 3 s after they had.

**Fix.** The only replica of a configuration waits 2 s whenever its disk is unchecked, which covers the others' next connection. No unchecked replica starts once it has been greeted with more replicas; it restarts with that configuration. The runbook now copies `cluster.toml` to the earlier hosts too.

**Remaining.** With its old `cluster.toml`, and no added replica that reaches it in those 2 s, the host has exactly the files and the inputs of a real first start, or of a reboot before the growth. No rule can tell them apart. The conflict then stops the cluster, and no write of the grown cluster is lost.

**Test.** `first_host_on_an_empty_or_old_disk_rejoins_the_grown_cluster`. For the remaining case, `first_host_on_an_empty_disk_serves_no_empty_catalog_while_the_added_replicas_are_down` is expected to fail.

**Cost.** A cluster of one replica takes 2 s longer for its first start, and after a reboot or a restore.
