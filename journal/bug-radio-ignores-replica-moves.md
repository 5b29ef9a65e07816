# The radio followed no change after all replicas had moved

State: fixed

Found by an independent model tester (operator tools). After three moves, the radio did not carry a new cell.

**Cause.** It skipped every revision that needed no restart, and so kept polling the old addresses.

**Fix.** It polls the addresses of the latest revision. It has no data directory, so a new process still needs a `cluster.toml` with one
current replica. The fix costs nothing.

**Test.** crates/xorcast/tests/system/operations/moves.rs: `radio_follows_a_change_after_every_replica_has_moved`, which fails without the fix. The
tester's script passes with and without its trigger.
