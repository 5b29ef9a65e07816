# Origins did not follow an address that was edited for a restore

State: fixed

A model tester found it. The configuration had never changed, all servers were down, and the operator edited the address of a lost replica. The revision stayed 0, so the origins kept the lost host's address.

**Cause.** No log has revision 0. Without a running server there was nothing to compare the file with, which counted as "no edit".

**Fix.** A file whose revision no source has counts as edited, so the restore raises the revision.

**Test.** `operations::archives::stopped_origins_follow_an_edit_of_the_first_revision` (system).

**Cost.** Such a restore also rewrites an unedited `cluster.toml`, which the runbook copies to the replicas anyway.
