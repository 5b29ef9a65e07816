# A received snapshot replaced the stored one before it was validated

State: fixed

An independent model tester found it by reading. A replica wrote a leader's snapshot while it decoded that. If the decoding failed, it had lost its own snapshot, and could not start again.

**Fix.** It writes the file after the application has accepted the state. The two steps no longer overlap, so an installation takes longer by the shorter one.

**Test.** `received_snapshot_that_the_application_rejects_leaves_the_stored_one` in `xorcast-raft`.
