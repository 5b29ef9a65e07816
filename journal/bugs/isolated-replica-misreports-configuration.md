# An isolated replica reported that the cluster had lost a change

State: fixed

An independent model tester (operator) cut replica 2 from the others, and ran `config set`. `status` said "origin 0 has revision 1, and the cluster 0".

**Cause.** A replica without a majority called its own revision that of the cluster.

**Fix.** It compares an origin's revision only while it has the sample of a ready replica. The command still waits for the isolated replica, and names it.

**Test.** `only_a_ready_replica_shows_that_the_cluster_lacks_the_revision_of_an_origin` (xorcast-coordinator). The tester's script passes with and without its trigger.
