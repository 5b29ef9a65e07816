# A replica behind a link below 2 MB/s never caught up

State: fixed

A lead from a model's reading, reproduced on real processes: at 250 kB/s, a follower never received an entry of 1.5 MB.

**Cause.** A request between replicas timed out after 2 s plus its size at 2 MB/s, and was then sent again from its first byte. That applied
to snapshots, large entries and forwarded writes.

**Fix.** The receiver reports every 250 ms that bytes of a request are arriving, and each report restarts the sender's timeout. A link
that has stalled times out as before.

**Cost.** One byte in each reply.

**Test.** `slow_transfers::replica_behind_a_slow_link_gets_a_large_entry_and_a_snapshot` in crates/xorcast/tests/coordinator timed out without the fix.
