# Replicas that all started on empty directories displaced the real ones

State: fixed

An independent model tester (operator) left it as a lead. Three replicas of a cluster at revision 1 started on empty directories, as they do if their
volumes are not mounted, and formed an empty cluster. Its active majority then makes each returning directory set its state aside.

**Cause.** Only a cluster with one replica checked that a configuration above revision 0 implies earlier state.

**Fix.** Each replica's position has the revision of its configuration. If one is above 0, the replica that would create an empty history exits with the
cause instead, and the others keep waiting for it.

**Cost.** A deliberate empty start needs `revision = 0` in every replica's file. If every file is at revision 0, nothing tells the replicas from a new
cluster; returning state is then still set aside, not deleted, and `status` names it.

**Test.** `replicas_whose_directories_are_all_absent_begin_no_empty_cluster` (xorcast, system), seen failing without the fix.
