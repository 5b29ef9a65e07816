# A replica without its snapshot served a partial state

State: fixed

A model tester deleted `snapshot` after a compaction and restarted the replica. It was ready, listed only the later clips, and accepted a revoked token. As the only replica, it overwrote both archives with that state.

**Cause.** The start applied the entries after the last purged one to an empty state, which hid the gap from openraft's own check.

**Fix.** `StateMachine::load_log` fails unless the log continues the snapshot: the file must exist, reach the purged entries, and end at an entry of this log. `apply_entries` refuses any gap. The error names the remedy, as every error of a damaged file now does.
The same mistake elsewhere:

| Case | Now |
| --- | --- |
| A snapshot without `log.redb` counted as a log of any generation | It is set aside, and the replica copies the state |
| The snapshot is lost or damaged while the replica runs; no archive or follower could then be filled | It is written again from the applied state |
| `log.redb` is deleted while the replica runs, and writes to it are still acknowledged | The write fails, and the replica stops |
| A received snapshot was visible before it was stored (from a model's review) | It is decoded, stored, and then published |

**Not chosen.** Setting the directory aside and copying the state without an operator. That discards acknowledged entries and votes, although the file may only have been moved.

**Tests.** `storage::tests::file_faults` in xorcast-raft loses, truncates, flips and rolls back each of the four files.

**Cost.** One `stat` for each transaction.
