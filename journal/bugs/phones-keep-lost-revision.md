# Phones keep a revision that a restore has lost

State: fixed

An independent model tester (restore) moved a failed origin 0, restored an earlier backup while origin 1 was down, and started origin 0 on its old host. A phone kept the lost address,
and its accepted request was still open after 30 s. With a lost `keys retire`, requests fail with an invalid manifest signature.

**Cause.** A restore does not raise the configuration's revision until the next change, and phones follow only later revisions.

**Fix.** Until the next change, a replica that has a majority tells each connecting phone which revisions the restore has lost (config_offer.rs). A phone with one of them
takes the cluster's settings, addresses and key of manifests. It keeps its other later keys. It also keeps its radios and its revision number, because radios still run the lost revision.
If an origin brings that revision back, the phone takes it again.

**Rejected.** A new revision at the confirmation would stop a moved radio and restart the origins. `config apply` would also refuse the operator's own file, which can be the only copy of the lost changes.

**Cost.** After a restore, replicas send the configuration at revision 0 too.

**Limit.** If a radio's move was lost and you start it at the backup's address, those phones find it only after the next change of the configuration.

**Tests.** On real processes, `operations::lost_operations::phone_drops_the_move_of_an_origin_that_a_restore_has_lost` and
`operations::config_merges::phone_plays_from_an_origin_after_the_loss_and_after_the_recovery_of_its_move` failed without the fix. The unit tests of config_offer.rs cover keys, radios and a lagging replica.
