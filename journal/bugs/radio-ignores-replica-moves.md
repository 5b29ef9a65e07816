# The radio followed no change after all replicas had moved

State: fixed

Found by an independent model tester (operator tools). After three moves, the radio did not carry a new cell.

**Cause.** It skipped every revision that needed no restart, and so kept polling the old addresses.

**Fix.** It polls the addresses of the latest revision. A second tester found that the poll of the revocations still used the first addresses,
and that a restarted radio followed nothing. That poll now follows the moves too, and the radio stores each revision in a data directory.

**Test.** crates/xorcast/tests/system/operations/moves.rs: `radio_follows_a_change_after_every_replica_has_moved`, and
`radio_follows_revocations_and_restarts_after_every_replica_has_moved`, which fail without their fixes. The testers' scripts pass with and without their triggers.
