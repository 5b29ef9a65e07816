# After all state was discarded, the origins ignored every change of the configuration

State: fixed

A model tester discarded all state by the runbook, and ran `config set origin_mbit_s=10`. It succeeded, and both origins kept their earlier cap.

**Cause.** An origin keeps `latest-cluster.toml`, whose revision was above those of the new cluster, so it ignored them and counted as up to date.

**Fix.** A change gets a revision above that of every origin which the replica has sampled. A barrier first rules out that the origin is only ahead of this replica, so of two concurrent changes still only one succeeds. Until the first change, `status` names the difference, and its remedy now works. The runbook also deletes the file.

**Test.** `origins_follow_the_first_change_after_all_state_is_discarded`. **Cost.** None in other cases.
