# `phase closed` between two matches ended a match

State: fixed

An independent model tester (operator) closed the cluster for a change of the configuration, and returned to `placement`. `demand` then showed one weekday viewer as the last match, and `readiness` omitted every offline phone.
0.3.0 has the same `demand`.

**Cause.** Every return to `placement` ended a match.

**Fix.** The API commits the new command `ChangePhase`, which remembers that `closed` has followed `placement`, and then ends none. Stored `SetPhase` commands keep their effect.

**Cost.** The flag is stored among the write revisions' targets, because a new field would change the snapshots' encoding.

**Test.** The system test `closing_between_matches_ends_no_match` failed without the fix.
