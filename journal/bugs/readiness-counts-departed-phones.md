# `readiness` counted the phones of earlier matches

State: fixed

Found by an independent model tester (operator tools). With 12 departed and revoked phones, it claimed 8 of 8 clips for a cell that could rebuild none.

**Cause.** It read the records of every phone that had ever enrolled.

**Fix.** Replicas commit which phones connect, and with which token. `readiness`, the placement progress and the dashboard count a phone if it
has connected since the last match with a viewer ended, and its token is not revoked. Three hours after that match's last viewer, the
connections until then stop counting, because its crowd stays connected for a while. No role or record is removed. A token's expiry is
ignored, because an app can get a new one at each start.

**Cost.** A new command, and about 20 bytes of state for each phone. The figures err low: a filled phone is omitted until it connects again.
The state still grows with each new phone, and `enrolled_phones` and the threshold of a burst still count every one.

**Tests.** crates/xorcast-control/tests/control/attendance.rs and crates/xorcast/tests/system/operations/attendance.rs. Both fail without the
fix. The tester's script passes with and without its trigger.
